package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The partition of one yard's terminals into buses, which are numbered in the order of their first terminals. Immutable. */
final class YardBuses {
    final int yard;

    /** By the terminal's index in the yard, with unknown switches taken as closed. */
    final int[] buses;

    /** The same with unknown switches taken as open. */
    final int[] certainBuses;

    final int busCount;
    final boolean isUncertain;

    private YardBuses(int yard, int[] buses, int[] certainBuses) {
        this.yard = yard;
        this.buses = buses;
        isUncertain = !Arrays.equals(buses, certainBuses);
        this.certainBuses = isUncertain ? certainBuses : buses;
        int maxBus = -1;
        for (int bus : buses) {
            maxBus = Math.max(maxBus, bus);
        }
        busCount = maxBus + 1;
    }

    /** Reads {@code state}, except for the switches in {@code positions}, whose values are those of {@link #getPosition}. */
    static YardBuses computeBuses(FlowNetwork network, int yard, NetworkState state, Int2IntMap positions) {
        UnionFind sets = new UnionFind(network.yardNodeCounts[yard]);
        boolean hasUnknown = joinNodes(network, yard, state, positions, Status.ACTIVE, sets);
        int[] certainBuses = numberBuses(network, yard, sets);
        if (!hasUnknown) {
            return new YardBuses(yard, certainBuses, certainBuses);
        }
        var unused = joinNodes(network, yard, state, positions, Status.UNKNOWN, sets);
        return new YardBuses(yard, numberBuses(network, yard, sets), certainBuses);
    }

    /**
     * Returns {@link Status#ACTIVE}, {@link Status#UNKNOWN} or 0. An unknown switch that is under one command counts as unmoved,
     * because a check also tries it with the command executed. After a silent opening, the measurements would not show what it has cut off.
     */
    static int getPosition(NetworkState state, int device) {
        int status = state.getStatus(device);
        if ((status & Status.UNKNOWN) == 0) {
            return status & Status.ACTIVE;
        }
        return switch (status & Status.PERMITS) {
            case Status.OPEN_PERMIT ->
                Status.isSilent(status) && state.getReading(device) != Reading.UNCONFIRMED
                        ? Status.UNKNOWN
                        : Status.ACTIVE;
            case Status.CLOSE_PERMIT -> 0;
            default -> Status.UNKNOWN;
        };
    }

    /** Joins the nodes of the switches with {@code joinedPosition}, and returns whether any switch is unknown. */
    private static boolean joinNodes(
            FlowNetwork network,
            int yard,
            NetworkState state,
            Int2IntMap positions,
            int joinedPosition,
            UnionFind sets) {
        boolean hasUnknown = false;
        for (int device : network.yardSwitches[yard]) {
            int position = positions.getOrDefault(device, getPosition(state, device));
            hasUnknown |= position == Status.UNKNOWN;
            if (position == joinedPosition) {
                sets.joinSets(
                        network.localNodes[network.model.getNode1(device)],
                        network.localNodes[network.model.getNode2(device)]);
            }
        }
        return hasUnknown;
    }

    private static int[] numberBuses(FlowNetwork network, int yard, UnionFind sets) {
        int first = network.firstTerminals[yard];
        int[] roots = new int[network.firstTerminals[yard + 1] - first];
        Arrays.setAll(roots, index -> sets.findRoot(network.terminalLocalNodes[first + index]));
        return renumberLabels(roots, network.yardNodeCounts[yard]);
    }

    private static int[] renumberLabels(int[] labels, int labelCount) {
        int[] numbers = new int[labelCount];
        Arrays.fill(numbers, ABSENT);
        int count = 0;
        for (int index = 0; index < labels.length; index++) {
            if (numbers[labels[index]] == ABSENT) {
                numbers[labels[index]] = count++;
            }
            labels[index] = numbers[labels[index]];
        }
        return labels;
    }

    IntList listTerminals(FlowNetwork network, int bus) {
        return listTerminals(network, buses, bus);
    }

    private IntList listTerminals(FlowNetwork network, int[] labels, int bus) {
        IntList terminals = new IntArrayList();
        for (int index = 0; index < labels.length; index++) {
            if (labels[index] == bus) {
                terminals.add(network.firstTerminals[yard] + index);
            }
        }
        return terminals;
    }

    /**
     * Returns the terminals of the two buses that one switch joins in {@code joined}, or an empty list. If it joins none with the
     * unknown switches closed, they count as open.
     */
    List<IntList> listParts(FlowNetwork network, YardBuses joined) {
        int[] parts = busCount == joined.busCount ? certainBuses : buses;
        int[] wholes = busCount == joined.busCount ? joined.certainBuses : joined.buses;
        // Buses are numbered by their first terminals, so the first difference is the first terminal of the second
        // part.
        int index = Arrays.mismatch(parts, wholes);
        return index < 0
                ? List.of()
                : List.of(listTerminals(network, parts, wholes[index]), listTerminals(network, parts, parts[index]));
    }

    /** Returns this partition with the terminals that {@code isSeparated} accepts, by their index in the yard, apart from the others. */
    YardBuses separateTerminals(IntPredicate isSeparated) {
        return mapLabels((labels, index) -> labels[index] + (isSeparated.test(index) ? buses.length : 0));
    }

    /** Returns this partition with the buses of the terminals at two indices joined. */
    YardBuses joinBuses(int one, int other) {
        return mapLabels((labels, index) -> labels[index] == labels[other] ? labels[one] : labels[index]);
    }

    private YardBuses mapLabels(ToIntBiFunction<int[], Integer> getLabel) {
        int[][] results = Stream.of(buses, certainBuses)
                .map(labels -> renumberLabels(
                        IntStream.range(0, labels.length)
                                .map(index -> getLabel.applyAsInt(labels, index))
                                .toArray(),
                        2 * labels.length))
                .toArray(int[][]::new);
        return new YardBuses(yard, results[0], results[1]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof YardBuses that
                && yard == that.yard
                && Arrays.equals(buses, that.buses)
                && Arrays.equals(certainBuses, that.certainBuses);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(buses) + yard;
    }
}
