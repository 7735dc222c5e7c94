package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.EARTH;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;
import static io.interlock.core.topology.Features.VOLTAGE;

import io.interlock.core.model.SwitchKind;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.UnsuppliedAreas.Area;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Function;

/** The three ways in which a movement violates a hold: it energizes the section, or removes its isolation or an earth. */
final class HoldRule {
    private HoldRule() {}

    /** Returns a superset of the held sections whose hold {@code movement} can violate. */
    static int[] listHeldSections(WhatIf whatIf, Movement movement) {
        return collectMembers(whatIf, movement.getTerminals(), Area::heldSections);
    }

    /** Returns the devices with a permit whose path to a held section {@code movement} can change. */
    static int[] listPermitDevices(WhatIf whatIf, Movement movement) {
        return collectMembers(
                whatIf,
                movement.getTerminals(),
                area -> area.heldSections().isEmpty() ? IntSet.of() : area.permitDevices());
    }

    /** Returns a superset of the devices with a permit that can violate a hold at {@code node}. */
    static int[] listPermitDevices(WhatIf whatIf, int node) {
        return collectMembers(whatIf, IntList.of(node), Area::permitDevices);
    }

    static Condition createViolation(Frame before, Movement movement, int section) {
        WhatIf whatIf = before.graph().getWhatIf();
        int node = whatIf.getModel().getSectionNodes(section).getInt(0);
        if (!movement.isClose()) {
            Frame after = before.withPosition(movement.device(), false);
            Condition removesEarth = movement.isEarthingSwitch()
                    ? before.connects(movement.node1(), node)
                    : movement.matchEitherSide((near, far) ->
                            allOf(after.connects(near, node), after.reachesSeparately(far, EARTH, near)));
            return allOf(isIsolated(before, node), removesEarth);
        }
        // A live sensor does not count as supply here, so induced voltage cannot defeat a hold.
        Condition energizes = movement.matchEitherSide((near, far) ->
                allOf(before.connectsWithout(far, node, SOURCE), before.reachesSeparately(near, VOLTAGE, far)));
        if (movement.kind() == SwitchKind.BREAKER) {
            return energizes;
        }
        Frame zone = before.withView(View.ISOLATION);
        return anyOf(
                energizes,
                allOf(
                        isIsolated(before, node),
                        movement.matchEitherSide((near, far) -> zone.connectsWithout(near, node, SOURCE))));
    }

    private static Condition isIsolated(Frame before, int node) {
        return not(new Frame(HazardRules.createIsolationGraph(before.graph().getWhatIf(), node), before.overlay())
                .reaches(node, SOURCE | LOAD));
    }

    private static int[] collectMembers(WhatIf whatIf, IntList nodes, Function<Area, IntSet> getMembers) {
        IntSet members = new IntLinkedOpenHashSet();
        for (View view : List.of(View.CONDUCTING, View.ISOLATION)) {
            nodes.forEach(node -> members.addAll(getMembers.apply(whatIf.getUnsuppliedArea(view, node))));
        }
        return members.toIntArray();
    }
}
