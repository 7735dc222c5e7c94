package io.interlock.core.kernel;

import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.Rules;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the obligations that a command may endanger. Each one is either <em>watched</em>, under the keys of a support that
 * agrees with its readings, so that only a device in that support can endanger it; or it is filed as unproven, under
 * its category and terminals.
 *
 * <p>It is a cache: it follows the change log of the state when it is used, and no replica stores it.
 */
final class PermitIndex {
    /** The work of checking one support, or of deriving one gain. */
    static final int STEPS_PER_OBLIGATION = 4;

    private static final int MAX_RENEWALS_PER_CHECK = 3;

    final RuleModes modes;
    private final SupportCache cache;
    private final NetworkState state;
    private final Int2ObjectMap<List<Obligation>> obligationsByDevice = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<List<Obligation>> watchedByBlock = new Int2ObjectOpenHashMap<>();
    private final Map<Category, Int2ObjectMap<List<Obligation>>> unprovenByCategoryAndNode = new LinkedHashMap<>();
    private final Map<List<?>, List<Category>> categoriesByPermitKind = new HashMap<>();

    /** The obligations without a support, for which none has been searched yet. */
    private final SequencedSet<Obligation> renewalQueue = new LinkedHashSet<>();

    private long changeCount = Integer.MIN_VALUE;

    PermitIndex(NetworkState state, RuleModes modes, SupportCache cache) {
        this.state = state;
        this.modes = modes;
        this.cache = cache;
    }

    /** Applies all changes of the state before anything that may throw, renews a few proofs, and returns whether more await that. */
    boolean applyChanges(ClaimChecker checker) {
        IntSet devices = new IntLinkedOpenHashSet();
        IntSet blocks = new IntLinkedOpenHashSet();
        if (!state.replayChanges(changeCount, key -> {
            blocks.add(key / Support.BLOCK_SIZE);
            if ((state.getStatus(key) & Status.PERMITS) != 0 || obligationsByDevice.containsKey(key)) {
                devices.add(key);
            }
        })) {
            devices.addAll(obligationsByDevice.keySet());
            devices.addAll(IntList.of(state.listOutstandingDevices()));
        }
        changeCount = state.getChangeCount();
        Facts current = new Facts(state);
        Set<Obligation> changed = new LinkedHashSet<>();
        devices.forEach(device -> replaceObligations(device, current, changed));
        blocks.forEach(block -> changed.addAll(getWatchers(block * Support.BLOCK_SIZE)));
        changed.forEach(obligation -> updateSupport(obligation, current));
        checker.traversal().getMeter().addSteps((long) STEPS_PER_OBLIGATION * changed.size());
        for (int count = 0; count < MAX_RENEWALS_PER_CHECK && !renewalQueue.isEmpty(); count++) {
            Obligation obligation = renewalQueue.removeFirst();
            proveObligation(obligation, Claim.Kind.PERMIT_PASSES, obligation.selectReadings(current), checker);
        }
        return !renewalQueue.isEmpty();
    }

    /** Returns the watched obligations whose support may have {@code key}. */
    List<Obligation> getWatchers(int key) {
        return watchedByBlock.getOrDefault(key / Support.BLOCK_SIZE, List.of());
    }

    /** Returns the unproven obligations of each category, by their terminals. */
    Map<Category, Int2ObjectMap<List<Obligation>>> getUnproven() {
        return unprovenByCategoryAndNode;
    }

    /** Returns all obligations, watched or not. */
    Stream<Obligation> streamObligations() {
        return obligationsByDevice.values().stream().flatMap(List::stream);
    }

    /** Returns whether {@code obligation} is proven on {@code facts}, and keeps the support for later commands. */
    boolean proveObligation(Obligation obligation, Claim.Kind kind, Facts facts, ClaimChecker checker) {
        Support support = checker.findSupport(obligation.createClaim(kind, facts));
        obligation.hasFailedSearch = support == null && kind != Claim.Kind.PERMIT_PASSES;
        if (support != null) {
            cache.putSupport(obligation.permit.command(), obligation.category.getNumber(), support);
            adoptSupport(obligation, facts);
        }
        return support != null;
    }

    /** Returns whether a cached support proves {@code obligation} on {@code facts}, and watches it if it holds now too. */
    boolean adoptSupport(Obligation obligation, Facts facts) {
        Support support = cache.findSupport(obligation, facts);
        if (support != null && support.agreesWith(obligation.selectReadings(new Facts(state)))) {
            setSupport(obligation, support);
        }
        return support != null;
    }

    /** An opening rule protects a permit only when it is LOCKED. */
    private void replaceObligations(int device, Facts current, Set<Obligation> added) {
        for (Obligation obligation : obligationsByDevice.getOrDefault(device, List.of())) {
            fileObligation(obligation, false);
            renewalQueue.remove(obligation);
        }
        obligationsByDevice.remove(device);
        for (OutstandingCommand permit : state.getOutstanding(device)) {
            SwitchMovement movement = SwitchMovement.of(state.getModel(), permit.command());
            List<Obligation> obligations = obligationsByDevice.computeIfAbsent(device, unused -> new ArrayList<>());
            for (Category category : categoriesByPermitKind.computeIfAbsent(
                    List.of(movement.kind(), movement.isClose(), movement.isSupervised(), permit.phase()),
                    unused -> Category.listCategories(movement, permit.phase(), state.getModel()))) {
                RuleMode mode = Rules.getMode(modes, category.rule(), state.getModel(), movement);
                Obligation obligation = new Obligation(permit, movement, category);
                boolean isProtected =
                        category.rule().isOpeningRule() ? mode == RuleMode.LOCKED : mode != RuleMode.DO_NOT_CHECK;
                if (isProtected && !obligation.isExempt(current)) {
                    obligations.add(obligation);
                    added.add(obligation);
                }
            }
        }
    }

    private void updateSupport(Obligation obligation, Facts current) {
        Facts facts = obligation.selectReadings(current);
        if (obligation.support == null || !obligation.support.agreesWith(facts)) {
            setSupport(obligation, cache.findSupport(obligation, facts));
            // Few permits in a silent station have a proof.
            if (obligation.support == null && !Status.isSilent(facts.getStatus(obligation.movement.device()))) {
                renewalQueue.add(obligation);
            }
        }
    }

    private void setSupport(Obligation obligation, @Nullable Support support) {
        fileObligation(obligation, false);
        obligation.support = support;
        fileObligation(obligation, true);
    }

    /** Adds {@code obligation} to the lists for its support, or to those for its terminals; or removes it from them. */
    private void fileObligation(Obligation obligation, boolean isAdded) {
        Support support = obligation.support;
        Int2ObjectMap<List<Obligation>> map = support != null
                ? watchedByBlock
                : unprovenByCategoryAndNode.computeIfAbsent(
                        obligation.category, unused -> new Int2ObjectLinkedOpenHashMap<>());
        (support == null ? obligation.movement.getTerminals() : support.listBlocks()).forEach(index -> {
            if (isAdded) {
                map.computeIfAbsent(index, unused -> new ArrayList<>(4)).add(obligation);
            } else {
                map.computeIfPresent(index, (unused, list) -> list.remove(obligation) && list.isEmpty() ? null : list);
            }
        });
    }
}
