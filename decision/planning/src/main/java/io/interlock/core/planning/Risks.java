package io.interlock.core.planning;

import io.interlock.core.api.Risk;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Finds what one further trip would cause after a command, a schedule or a plan. No decision depends on it. */
public final class Risks {
    private Risks() {}

    /** Returns the preview of a command with its risks. */
    public static WhatIfResult previewCommand(InterlockState state, WhatIfRequest request) {
        WhatIfResult preview = StateQueries.previewCommand(state, request);
        GridModel model = state.getModel();
        int device = model.getPoints().requireIndex(request.device());
        IntPredicate isClosed = createClosedTest(state);
        boolean opensPath = request.action() == Action.OPEN && isClosed.test(device);
        return preview.withRisks(new SingleFeeds(state, isClosed, other -> other != device && isClosed.test(other))
                .listRisks(listTerminals(model, opensPath ? IntStream.of(device) : IntStream.empty()), node -> true));
    }

    /** Returns the risks that {@code study} has, and {@code state} lacks. */
    static List<Risk> assessStudy(InterlockState state, Study study) {
        IntPredicate wasClosed = createClosedTest(state);
        NodeGraph graph = study.getGraph();
        return new SingleFeeds(state, wasClosed, graph::isClosed)
                .listRisks(
                        listTerminals(
                                        graph.getModel(),
                                        study.getMovedDevices()
                                                .filter(wasClosed)
                                                .filter(graph::isOpen))
                                .filter(study::isEnergized),
                        node -> true);
    }

    /** Returns the risks that {@code study} has, and the normal state lacks. Of the loads, only those at {@code restoredNodes} count. */
    public static List<Risk> assessRestoration(InterlockState state, Study study, BitSet restoredNodes) {
        NodeGraph graph = study.getGraph();
        IntStream missingSwitches = IntStream.range(
                        0, restoredNodes.isEmpty() ? 0 : graph.getModel().getSwitchCount())
                .filter(device -> !graph.isClosed(device) && graph.isNormallyClosed(device));
        return new SingleFeeds(state, graph::isNormallyClosed, graph::isClosed)
                .listRisks(
                        listTerminals(graph.getModel(), missingSwitches).filter(study::isEnergized),
                        restoredNodes::get);
    }

    private static IntPredicate createClosedTest(InterlockState state) {
        TopologyState topology = state.getTopology();
        return device -> topology.getStatus(device) == Status.ACTIVE;
    }

    private static IntStream listTerminals(GridModel model, IntStream devices) {
        return devices.filter(device -> model.getNode2(device) != IdIndex.ABSENT)
                .flatMap(device -> IntStream.of(model.getNode1(device), model.getNode2(device)));
    }
}
