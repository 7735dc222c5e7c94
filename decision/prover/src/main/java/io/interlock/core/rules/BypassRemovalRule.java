package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;

import io.interlock.core.model.GridModel;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.NodeSearch;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntFunction;

/** An opening adds no infeed, so it newly puts a disconnector under load only by removing its last bypass. */
final class BypassRemovalRule {
    private BypassRemovalRule() {}

    /** Lists the disconnectors in travel that switches alone may connect to {@code opening}. */
    static int[] listDisconnectors(WhatIf whatIf, Movement opening) {
        TopologyState state = whatIf.getState();
        if (!state.hasTravelingDevices()) {
            return new int[0];
        }
        IntSet nodes = new IntOpenHashSet(
                NodeSearch.inView(whatIf, View.SWITCHES_ONLY, Overlay.ALL_ACTIVE, opening.getTerminals())
                        .listNodes());
        return state.listTravelingDevices()
                .intStream()
                .filter(device -> state.isUnknownDisconnector(device)
                        && nodes.contains(state.getModel().getNode1(device)))
                .toArray();
    }

    static Condition createViolation(Frame initial, Movement opening, int disconnector) {
        GridModel model = initial.graph().getWhatIf().getModel();
        int node1 = model.getNode1(disconnector);
        int node2 = model.getNode2(disconnector);
        Frame before = initial.withPosition(disconnector, false);
        Frame after = before.withPosition(opening.device(), false);
        IntFunction<Condition> isEnergized = node -> anyOf(
                after.reaches(node, SOURCE),
                allOf(not(before.reaches(node, SOURCE)), after.reaches(node, LIVE_SENSOR)));
        return allOf(
                before.withView(View.SWITCHES_ONLY).connects(node1, node2),
                not(after.withView(View.SWITCHES_ONLY).connects(node1, node2)),
                anyOf(after.reaches(node1, LOAD), isEnergized.apply(node1)),
                anyOf(after.reaches(node2, LOAD), isEnergized.apply(node2)),
                anyOf(isEnergized.apply(node1), isEnergized.apply(node2)));
    }
}
