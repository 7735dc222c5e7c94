package io.interlock.core.loading;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Solves a command together with subsets of the outstanding commands. Up to three, it tries every subset. For more, it tries
 * each group, all of them, and for the most loaded branches the groups that load them further.
 */
final class PermitSubsets {
    private static final int MAX_EXHAUSTIVE_COUNT = 3;

    /** The further permits form two groups: the openings and the closes. */
    private static final int MAX_SINGLE_COUNT = 3;

    private static final int MAX_CRITICAL_EDGE_COUNT = 2;

    /** Superposition understates the effect of several openings, so a subset is solved from this estimated loading on. */
    private static final double MIN_CRITICAL_LOADING = 0.613;

    private final DcLoadFlow flow;
    private final Scenario command;
    private final List<IntList> groups = new ArrayList<>();
    private final BiConsumer<IntList, FlowCase> action;
    private final Set<Integer> solvedMasks = new HashSet<>(Set.of(0));

    /** {@code devices} are sorted by relevance, and the first {@code nearCount} are in the command's surroundings. {@code action} gets each subset, with its flows after {@code command}. */
    PermitSubsets(
            DcLoadFlow flow, Scenario command, IntList devices, int nearCount, BiConsumer<IntList, FlowCase> action) {
        this.flow = flow;
        this.command = command;
        this.action = action;
        int singleCount =
                devices.size() <= MAX_EXHAUSTIVE_COUNT ? devices.size() : Math.min(nearCount, MAX_SINGLE_COUNT);
        devices.intStream().limit(singleCount).forEach(device -> groups.add(IntList.of(device)));
        for (boolean isClose : new boolean[] {false, true}) {
            groups.add(IntArrayList.toList(
                    devices.intStream().skip(singleCount).filter(device -> isClose(flow.state, device) == isClose)));
        }
        groups.removeIf(IntList::isEmpty);
    }

    /** Returns whether {@code device} has an outstanding command that changes its position. */
    static boolean hasEffectivePermit(NetworkState state, int device, boolean countsReclose) {
        int status = state.getStatus(device);
        return (status & Status.PERMITS) != 0
                && (countsReclose || status != Status.RECLOSING)
                && (status & (isClose(state, device) ? Status.CLOSE_PERMIT : Status.OPEN_PERMIT)) != 0;
    }

    static boolean hasClosePermit(NetworkState state, int device) {
        return isClose(state, device) && hasEffectivePermit(state, device, /* countsReclose= */ false);
    }

    private static boolean isClose(NetworkState state, int device) {
        return YardBuses.getPosition(state, device) == 0;
    }

    /** Returns {@code scenario} with the outstanding commands of {@code devices} executed. */
    static Scenario addPermits(NetworkState state, Scenario scenario, IntList devices) {
        Scenario result = scenario.copy();
        devices.forEach(device -> result.setPosition(device, isClose(state, device)));
        return result;
    }

    void solveSubsets(CommandFlows alone) {
        int fullMask = (1 << groups.size()) - 1;
        if (groups.size() <= MAX_EXHAUSTIVE_COUNT) {
            IntStream.rangeClosed(1, fullMask).forEach(this::solveOnce);
            return;
        }
        List<FlowCase> singles = IntStream.range(0, groups.size())
                .mapToObj(group -> solveSubset(1 << group))
                .toList();
        solveOnce(fullMask);
        record Estimate(int mask, long loadingPermille) {}
        List<Estimate> estimates = new ArrayList<>();
        DataQuality quality = new DataQuality(flow);
        for (int edge : alone.changedEdges) {
            if (quality.findUnknownPower(edge) != null) {
                continue;
            }
            double ratingMw = flow.network.ratingsMw[edge];
            double direction = Math.signum(alone.after.change.getChangeMw(edge));
            double flowMw = direction * alone.after.change.getFlowMw(edge);
            int mask = 0;
            for (int group = 0; group < singles.size(); group++) {
                double increaseMw = direction * singles.get(group).getChangeMw(edge, alone.after);
                if (increaseMw > OverloadFindings.TOLERANCE * ratingMw) {
                    mask |= 1 << group;
                    flowMw += increaseMw;
                }
            }
            if (flowMw > MIN_CRITICAL_LOADING * ratingMw) {
                estimates.add(new Estimate(mask, Math.round(1000 * flowMw / ratingMw)));
            }
        }
        estimates.stream()
                .sorted(Comparator.comparingLong(Estimate::loadingPermille).reversed())
                .map(Estimate::mask)
                .filter(mask -> !solvedMasks.contains(mask))
                .distinct()
                .limit(MAX_CRITICAL_EDGE_COUNT)
                .toList()
                .forEach(this::solveOnce);
    }

    private void solveOnce(int mask) {
        if (!solvedMasks.contains(mask)) {
            var unused = solveSubset(mask);
        }
    }

    private FlowCase solveSubset(int mask) {
        solvedMasks.add(mask);
        IntList devices = new IntArrayList();
        IntStream.range(0, groups.size())
                .filter(group -> (mask >> group & 1) != 0)
                .forEach(group -> devices.addAll(groups.get(group)));
        FlowCase result = flow.solveScenario(addPermits(flow.state, command, devices));
        action.accept(devices, result);
        return result;
    }
}
