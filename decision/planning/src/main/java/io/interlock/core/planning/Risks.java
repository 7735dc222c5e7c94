package io.interlock.core.planning;

import io.interlock.core.api.Risk;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.IdleSwitches;
import io.interlock.core.loading.Scenario;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds what one further trip would cause after a command, a schedule or a plan. No decision depends on it. */
public final class Risks {
    private Risks() {}

    /** Returns the preview of a command with its risks. */
    public static WhatIfResult previewCommand(InterlockState state, WhatIfRequest request) {
        WhatIfResult preview = StateQueries.previewCommand(state, request);
        GridModel model = state.getModel();
        int device = model.getPoints().requireIndex(request.device());
        IntPredicate isClosed = createClosedTest(state);
        boolean isClose = request.action() == Action.CLOSE;
        List<Risk> feeds = new SingleFeeds(state, isClosed, other -> other != device && isClosed.test(other))
                .listRisks(
                        listTerminals(model, IntStream.of(device).filter(other -> !isClose && isClosed.test(other))),
                        node -> true);
        return preview.withRisks(addOverload(
                state,
                feeds,
                () -> IdleSwitches.movesNoPower(state.getTopology(), device)
                        ? Stream.empty()
                        : TripOverloads.assessScenario(
                                state, new Scenario().setPosition(device, isClose), /* isPreview= */ true)));
    }

    /** Returns the risks that {@code study} has, and {@code state} lacks. */
    static List<Risk> assessStudy(InterlockState state, Study study) {
        IntPredicate wasClosed = createClosedTest(state);
        NodeGraph graph = study.getGraph();
        int[] changed = study.getMovedDevices()
                .filter(device -> !graph.isEarthingSwitch(device) && wasClosed.test(device) != graph.isClosed(device))
                .toArray();
        List<Risk> feeds = new SingleFeeds(state, wasClosed, graph::isClosed)
                .listRisks(
                        listTerminals(graph.getModel(), IntStream.of(changed).filter(wasClosed))
                                .filter(study::isEnergized),
                        node -> true);
        Scenario scenario = new Scenario();
        IntStream.of(changed).forEach(device -> scenario.setPosition(device, graph.isClosed(device)));
        return addOverload(state, feeds, () -> TripOverloads.assessScenario(state, scenario, /* isPreview= */ false));
    }

    /** Returns the risks of {@code study} around {@code restoredNodes}. A single feed counts only if the normal state lacks it. */
    public static List<Risk> assessRestoration(InterlockState state, Study study, BitSet restoredNodes) {
        if (restoredNodes.isEmpty()) {
            return List.of();
        }
        NodeGraph graph = study.getGraph();
        IntStream missingSwitches = IntStream.range(0, graph.getModel().getSwitchCount())
                .filter(device -> !graph.isClosed(device) && graph.isNormallyClosed(device));
        List<Risk> feeds = new SingleFeeds(state, graph::isNormallyClosed, graph::isClosed)
                .listRisks(
                        listTerminals(graph.getModel(), missingSwitches).filter(study::isEnergized),
                        restoredNodes::get);
        return addOverload(state, feeds, () -> TripOverloads.assessRestoration(study, restoredNodes));
    }

    private static List<Risk> addOverload(InterlockState state, List<Risk> feeds, Supplier<Stream<Risk>> overload) {
        return DcLoadFlow.hasRatings(state.getModel())
                ? Stream.concat(overload.get(), feeds.stream()).toList()
                : feeds;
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
