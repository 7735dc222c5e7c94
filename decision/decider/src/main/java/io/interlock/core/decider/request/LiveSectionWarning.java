package io.interlock.core.decider.request;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.NodeSearch;
import io.interlock.core.prover.topology.TopologyState;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the operator who places a hold that its section is not dead. No permit depends on it. */
final class LiveSectionWarning {
    /** Bounds the work on the state thread. A live section nearly always has a source or a live sensor much closer. */
    private static final int MAX_VISITED_NODES = 2_000;

    /** The switches that count as closed. Each value includes those of the previous one, and all but the first count grid-following sources. */
    private enum Assumption {
        AS_READ,
        UNKNOWN_CLOSED,
        RECLOSED
    }

    private LiveSectionWarning() {}

    /** Returns null if {@code node} certainly reaches neither a source nor a live sensor, even after an auto-reclose. */
    static @Nullable String findWarning(TopologyState topology, int node) {
        if (!searchVoltage(topology, node, Assumption.RECLOSED)) {
            return null;
        }
        if (!searchVoltage(topology, node, Assumption.UNKNOWN_CLOSED)) {
            return "A tripped breaker could still reclose onto the section when this hold was placed. A hold does not disable auto-reclose.";
        }
        return "The section " + (searchVoltage(topology, node, Assumption.AS_READ) ? "was" : "may have been")
                + " live when this hold was placed. A hold does not isolate or earth it.";
    }

    private static boolean isClosed(TopologyState topology, int device, Assumption assumption) {
        Reading position = topology.getReading(device);
        return position == Reading.CLOSED
                || (assumption != Assumption.AS_READ && position.isUnknown())
                || (assumption == Assumption.RECLOSED && topology.isReclosing(device));
    }

    /** Searches breadth first for a source or a live sensor. At the limit, only a search {@code AS_READ} returns false. */
    private static boolean searchVoltage(TopologyState topology, int start, Assumption assumption) {
        GridModel model = topology.getModel();
        IntPredicate hasVoltage = node -> model.hasFormingSource(node)
                || (assumption != Assumption.AS_READ && model.hasFollowingSource(node))
                || topology.hasSensorReading(node, Reading.LIVE);
        int[] visitCount = {0};
        boolean isEnded = new NodeSearch(model)
                .searchRegion(
                        IntStream.of(start),
                        device -> isClosed(topology, device, assumption),
                        node -> ++visitCount[0] > MAX_VISITED_NODES || hasVoltage.test(node));
        return visitCount[0] > MAX_VISITED_NODES ? assumption != Assumption.AS_READ : isEnded;
    }
}
