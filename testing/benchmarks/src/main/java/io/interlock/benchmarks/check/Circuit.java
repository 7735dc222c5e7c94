package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/** The switches that take a node out of service: closed breakers, closed disconnectors and open earthing switches. */
public record Circuit(IntList breakers, IntList disconnectors, IntList earthingSwitches) {
    public static Circuit findCircuit(TopologyState state, int node) {
        GridModel model = state.getModel();
        IntList zone = state.listRegion(
                Frame.CONDUCTING.withView(View.WITHOUT_BREAKERS).withMode(Mode.UNKNOWN_INACTIVE), node, Feature.NONE);
        IntList breakers = listClosedSwitches(state, zone.intStream(), SwitchKind.BREAKER);
        IntStream breakerTerminals =
                breakers.intStream().flatMap(breaker -> IntStream.of(model.getNode1(breaker), model.getNode2(breaker)));
        return new Circuit(
                breakers,
                listClosedSwitches(
                        state, IntStream.concat(zone.intStream(), breakerTerminals), SwitchKind.DISCONNECTOR),
                IntArrayList.toList(zone.intStream()
                        .flatMap(member -> model.getShuntPoints(member).intStream())
                        .filter(point -> state.getReading(point) == Reading.OPEN)));
    }

    private static IntList listClosedSwitches(TopologyState state, IntStream nodes, SwitchKind kind) {
        Adjacency adjacency = state.getModel().getAdjacency();
        return IntArrayList.toList(
                nodes.flatMap(node -> IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1)))
                        .filter(edge -> adjacency.getKind(edge).isSwitch())
                        .map(adjacency::getElement)
                        .filter(device -> state.getModel().getSwitchKind(device) == kind
                                && state.getReading(device) == Reading.CLOSED)
                        .distinct());
    }
}
