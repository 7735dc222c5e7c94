package io.interlock.core.kernel;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the permits that a command may endanger where it has no bounded region. Each obligation in the {@link
 * ExposureTable#indexedGroups} is either <em>watched</em>, under the blocks of a support that agrees with its readings, so
 * that only a device in those blocks can endanger it; or its device is listed as unproven for its groups.
 *
 * <p>It is a cache: it follows the change log of the state when it is used, and no replica stores it.
 */
final class PermitIndex {
    private static final int MAX_RENEWALS_PER_CHECK = 3;

    /** When half of the stations fall silent, filing all their permits at once takes 100 ms. */
    private static final int MAX_UPDATES_PER_CHECK = 96;

    /** The work of comparing the supports of one device with the readings. */
    private static final int STEPS_PER_DEVICE = 4;

    final RuleModes modes;
    private final SupportCache cache;
    private final NetworkState state;
    private final Facts current;

    /** The table that has all indexed groups. */
    private final ExposureTable table;

    private final Int2ObjectMap<List<Support>> supportsByDevice = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<IntList> devicesByBlock = new Int2ObjectOpenHashMap<>();
    private final Int2LongMap unprovenGroupsByDevice = new Int2LongLinkedOpenHashMap();
    private final Int2ObjectMap<List<ExposureTable.Row>> rowsByPermitType = new Int2ObjectOpenHashMap<>();

    /** The devices whose entries a change may have invalidated. They count as unproven in every group. */
    private final IntLinkedOpenHashSet outdatedDevices = new IntLinkedOpenHashSet();

    /** The devices with an obligation that has no support, and for which none has been searched yet. */
    private final IntLinkedOpenHashSet renewalQueue = new IntLinkedOpenHashSet();

    /** The first trip since their dispatch makes all live sensors unknown for these disconnectors, and no key reports that. */
    private final IntSet devicesBeforeFirstTrip = new IntLinkedOpenHashSet();

    private long changeCount = Integer.MIN_VALUE;
    private long latestTripVersion = Long.MIN_VALUE;

    PermitIndex(NetworkState state, RuleModes modes, SupportCache cache) {
        this.state = state;
        this.modes = modes;
        this.cache = cache;
        current = new Facts(state);
        table = ExposureTable.of(state.getModel(), false);
    }

    /** Notes all changes of the state before anything that may throw, updates some devices, renews a few proofs, and returns whether more await either. */
    boolean applyChanges(ClaimChecker checker) {
        IntSet devices = new IntOpenHashSet();
        if (!state.replayChanges(changeCount, key -> {
            addWatchers(key, devices);
            if ((state.getStatus(key) & Status.PERMITS) != 0 || supportsByDevice.containsKey(key)) {
                devices.add(key);
            }
        })) {
            devices.addAll(supportsByDevice.keySet());
            devices.addAll(IntList.of(state.listOutstandingDevices()));
        }
        changeCount = state.getChangeCount();
        RecentTrips trips = state.getRecentTrips();
        if (latestTripVersion < trips.getLatestTripVersion()) {
            devices.addAll(devicesBeforeFirstTrip);
        } else if (latestTripVersion > trips.getLatestTripVersion()) {
            // The state has moved to a version before a first trip, or its trips have ended.
            devices.addAll(trips.getDisconnectors(OutstandingCommand.Phase.DISPATCHED));
            devices.addAll(trips.getDisconnectors(OutstandingCommand.Phase.OVERDUE));
        }
        latestTripVersion = trips.getLatestTripVersion();
        // Neighbors share their cache lines in the model and the state.
        int[] sortedDevices = devices.toIntArray();
        Arrays.sort(sortedDevices);
        outdatedDevices.addAll(IntList.of(sortedDevices));
        int updateCount = Math.min(outdatedDevices.size(), MAX_UPDATES_PER_CHECK);
        for (int count = 0; count < updateCount; count++) {
            updateDevice(outdatedDevices.firstInt());
        }
        checker.traversal().getMeter().addSteps((long) STEPS_PER_DEVICE * updateCount);
        for (int count = 0; count < MAX_RENEWALS_PER_CHECK && !renewalQueue.isEmpty(); count++) {
            int device = renewalQueue.removeFirstInt();
            for (Obligation obligation : listObligations(device, table, unprovenGroupsByDevice.get(device))) {
                Facts facts = obligation.selectReadings(current);
                // Another thread may have found a support. Few permits in a silent station have one.
                if (findSupport(obligation, facts) == null && !Status.isSilent(facts.getStatus(device))) {
                    proveObligation(obligation, Claim.Kind.PERMIT_PASSES, facts, checker);
                }
            }
            updateDevice(device);
        }
        return !renewalQueue.isEmpty() || !outdatedDevices.isEmpty();
    }

    /** Returns whether {@code obligation} is proven on {@code facts}, and keeps the support for later commands. */
    boolean proveObligation(Obligation obligation, Claim.Kind kind, Facts facts, ClaimChecker checker) {
        Support support = checker.findSupport(obligation.createClaim(kind, facts));
        if (support != null) {
            int number = obligation.category().getNumber();
            cache.putEntry(
                    new ProvenFormula(facts.getModel(), obligation.permit().command(), number, support));
        }
        return support != null;
    }

    /** Returns a cached support that proves {@code obligation} on {@code facts}, or null. */
    @Nullable
    Support findSupport(Obligation obligation, Facts facts) {
        int commandIndex = ProvenFormula.computeIndex(obligation.permit().command());
        for (ProvenFormula entry : cache.getEntries(commandIndex)) {
            if (entry.provesObligation(obligation, facts)) {
                return entry.support;
            }
        }
        return null;
    }

    /** Lists the obligations of the permits of {@code device} that are in one of the groups {@code groupMask} of {@code rowTable}. */
    List<Obligation> listObligations(int device, ExposureTable rowTable, long groupMask) {
        List<Obligation> obligations = new ArrayList<>();
        for (OutstandingCommand permit : state.getOutstanding(device)) {
            SwitchMovement movement = SwitchMovement.of(state.getModel(), permit.command());
            int type = (rowTable.isForCloses ? 1 << 16 : 0)
                    | (movement.kind().ordinal() << 8)
                    | (permit.phase().ordinal() << 3)
                    | (movement.isSupervised() ? 4 : 0)
                    | (permit.command().synchronize() ? 2 : 0)
                    | (movement.isClose() ? 1 : 0);
            for (ExposureTable.Row row : rowsByPermitType.computeIfAbsent(
                    type, unused -> rowTable.listRows(permit.command(), permit.phase(), state.getModel()))) {
                if ((row.groupMask() & groupMask) != 0) {
                    obligations.add(new Obligation(permit, movement, row.category(), row.groupMask()));
                }
            }
        }
        obligations.removeIf(obligation -> !obligation.isProtected(modes, current));
        return obligations;
    }

    /** Adds to {@code devices} those with a watched support that has {@code key}. */
    void addWatchers(int key, IntSet devices) {
        devicesByBlock.getOrDefault(key / Support.BLOCK_SIZE, IntList.of()).forEach(device -> {
            for (Support support :
                    devices.contains(device) ? List.<Support>of() : requireNonNull(supportsByDevice.get(device))) {
                if (support.hasKey(key)) {
                    devices.add(device);
                }
            }
        });
    }

    /** Returns the groups in which some device may have an obligation that is not watched. */
    long getUnprovenGroups() {
        long groups = outdatedDevices.isEmpty() ? 0 : -1;
        for (LongIterator masks = unprovenGroupsByDevice.values().iterator(); masks.hasNext(); ) {
            groups |= masks.nextLong();
        }
        return groups;
    }

    /** Lists the devices that may have an obligation in {@code group} that is not watched. */
    IntList listUnprovenDevices(long group) {
        IntList devices = new IntArrayList(outdatedDevices);
        for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(unprovenGroupsByDevice)) {
            if ((entry.getLongValue() & group) != 0) {
                devices.add(entry.getIntKey());
            }
        }
        return devices;
    }

    /** Files {@code device} by the supports that are cached now. */
    void updateDevice(int device) {
        List<Support> supports = new ArrayList<>();
        long unprovenGroups = 0;
        outdatedDevices.remove(device);
        devicesBeforeFirstTrip.remove(device);
        for (Obligation obligation : listObligations(device, table, table.indexedGroups)) {
            Facts facts = obligation.selectReadings(current);
            if (obligation.category().countsTrips() && facts.tripVersion() == Facts.NO_TRIPS) {
                devicesBeforeFirstTrip.add(device);
            }
            Support support = findSupport(obligation, facts);
            if (support == null) {
                unprovenGroups |= obligation.groupMask() & table.indexedGroups;
            } else if (!supports.contains(support)) {
                supports.add(support);
            }
        }
        if (unprovenGroups == 0) {
            unprovenGroupsByDevice.remove(device);
            renewalQueue.remove(device);
        } else if ((unprovenGroups & ~unprovenGroupsByDevice.put(device, unprovenGroups)) != 0) {
            renewalQueue.add(device);
        }
        List<Support> previous = state.getOutstanding(device).isEmpty()
                ? supportsByDevice.remove(device)
                : supportsByDevice.put(device, supports);
        if (!supports.equals(previous)) {
            Support.listBlocks(requireNonNullElse(previous, List.of()))
                    .forEach(block -> requireNonNull(devicesByBlock.get(block)).rem(device));
            Support.listBlocks(supports)
                    .forEach(block -> devicesByBlock
                            .computeIfAbsent(block, unused -> new IntArrayList(4))
                            .add(device));
        }
    }
}
