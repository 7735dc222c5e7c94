package io.interlock.core.kernel;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.ProtectedPermit.Obligation;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleModes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the permits that a command may endanger. A permit is <em>indexed</em> while all its rules are proven on both
 * its current and its retained readings. Then only a device in the support of those proofs can endanger it.
 *
 * <p>It is a cache: it follows the change log of the state when it is used, and no replica stores it.
 */
final class PermitIndex {
    /** The number of permits whose proofs one check may renew. */
    private static final int MAX_RENEWAL_COUNT = 3;

    private final NetworkState state;
    private final RuleModes modes;
    private final Int2ObjectMap<List<ProtectedPermit>> permitsByDevice = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<List<ProtectedPermit>> permitsByKey = new Int2ObjectOpenHashMap<>();
    private final Map<ProtectedPermit, IntSet> keysByPermit = new LinkedHashMap<>();
    private final SequencedSet<ProtectedPermit> unindexedPermits = new LinkedHashSet<>();
    private long changeCount;
    private Map<Command, Map<ReasonCode, Support>> latestProofs = Map.of();

    /** {@code original}, if not null, is an index with the same model and modes whose proofs are reused. */
    PermitIndex(NetworkState state, RuleModes modes, @Nullable PermitIndex original) {
        this.state = state;
        this.modes = modes;
        changeCount = state.getChangeCount();
        for (int device : state.listOutstandingDevices()) {
            loadPermits(device, original == null ? List.of() : original.getPermits(device));
        }
    }

    RuleModes getModes() {
        return modes;
    }

    /** Keeps the proofs of the latest command, for the permit that may follow. */
    void rememberProofs(Command command, Map<ReasonCode, Support> supports) {
        latestProofs = Map.of(command, supports);
    }

    private void applyChanges() {
        Set<ProtectedPermit> changedPermits = new LinkedHashSet<>();
        boolean isReplayed = state.replayChanges(changeCount, key -> {
            updateDevice(key);
            changedPermits.addAll(permitsByKey.getOrDefault(key, List.of()));
        });
        if (!isReplayed) {
            IntStream.of(permitsByDevice.keySet().toIntArray()).forEach(this::updateDevice);
            IntStream.of(state.listOutstandingDevices()).forEach(this::updateDevice);
            changedPermits.addAll(keysByPermit.keySet());
        }
        changeCount = state.getChangeCount();
        for (ProtectedPermit permit : changedPermits) {
            if (keysByPermit.containsKey(permit) && !isProven(permit)) {
                updateDevice(permit.permit.command().device());
            }
        }
    }

    /** Returns all permits except the indexed ones that do not depend on {@code device}. */
    List<ProtectedPermit> listCandidates(int device, ClaimChecker checker) {
        applyChanges();
        Facts facts = new Facts(state);
        int renewalCount = 0;
        for (Iterator<ProtectedPermit> permits = unindexedPermits.iterator(); permits.hasNext(); ) {
            ProtectedPermit permit = permits.next();
            if (indexIfProven(permit)) {
                permits.remove();
            } else if (renewalCount < MAX_RENEWAL_COUNT && permit.renewProofs(facts, checker)) {
                renewalCount++;
            }
        }
        List<ProtectedPermit> candidates = new ArrayList<>(permitsByKey.getOrDefault(device, List.of()));
        candidates.addAll(unindexedPermits);
        return candidates;
    }

    private boolean indexIfProven(ProtectedPermit permit) {
        if (!isProven(permit)) {
            return false;
        }
        IntSet keys = new IntOpenHashSet();
        permit.obligations.forEach(
                obligation -> keys.addAll(requireNonNull(obligation.support()).getKeys()));
        keys.forEach(key ->
                permitsByKey.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(permit));
        keysByPermit.put(permit, keys);
        return true;
    }

    private boolean isProven(ProtectedPermit permit) {
        Facts facts = new Facts(state);
        return permit.isProven(facts) && permit.isProven(facts.withRetainedReadings(permit.permit));
    }

    private List<ProtectedPermit> getPermits(int device) {
        return permitsByDevice.getOrDefault(device, List.of());
    }

    private void updateDevice(int device) {
        List<ProtectedPermit> previous = Objects.requireNonNullElse(permitsByDevice.remove(device), List.of());
        previous.forEach(this::removePermit);
        loadPermits(device, previous);
    }

    private void loadPermits(int device, List<ProtectedPermit> previous) {
        for (OutstandingCommand outstanding : state.getOutstanding(device)) {
            List<Obligation> obligations = previous.stream()
                    .filter(other -> other.permit.command().equals(outstanding.command()))
                    .map(other -> other.obligations)
                    .findFirst()
                    .orElseGet(() -> ProtectedPermit.listObligations(
                            outstanding.command(),
                            state.getModel(),
                            modes,
                            latestProofs.getOrDefault(outstanding.command(), Map.of())));
            ProtectedPermit permit = new ProtectedPermit(outstanding, obligations);
            permitsByDevice.computeIfAbsent(device, unused -> new ArrayList<>()).add(permit);
            unindexedPermits.addFirst(permit);
        }
    }

    private void removePermit(ProtectedPermit permit) {
        unindexedPermits.remove(permit);
        Objects.requireNonNullElse(keysByPermit.remove(permit), IntSet.of()).forEach(key -> {
            List<ProtectedPermit> permits = permitsByKey.get(key);
            permits.remove(permit);
            if (permits.isEmpty()) {
                permitsByKey.remove(key);
            }
        });
    }
}
