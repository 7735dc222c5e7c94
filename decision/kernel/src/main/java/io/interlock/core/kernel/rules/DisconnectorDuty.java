package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import java.util.function.IntFunction;

/** The current that the disconnector {@code device} would switch. Four rules share these terms. */
record DisconnectorDuty(int device, int node1, int node2, Frame before, RuleScope scope) {
    static DisconnectorDuty of(RuleScope scope, int device, Frame before) {
        return new DisconnectorDuty(
                device, scope.model().getNode1(device), scope.model().getNode2(device), before, scope);
    }

    Formula matchEitherSide(SwitchMovement.SidedFormula formula) {
        return anyOf(formula.createFormula(node1, node2), formula.createFormula(node2, node1));
    }

    /** Returns the graph before the command, with the disconnector open. */
    Frame getOpenFrame() {
        return before.withPosition(device, false);
    }

    /** With the disconnector open, {@code node} reaches one of {@code features}, or a grid-following source that counts as one. */
    Formula reachesWhileOpen(int node, int features) {
        return getOpenFrame().reaches(node, scope.addFollowingSources(features));
    }

    /** Closed switches alone join its terminals in {@code frame}. A loop through a line or transformer is no bypass. */
    Formula isBypassed(Frame frame) {
        return frame.withPosition(device, false).withView(View.SWITCHES_ONLY).connects(node1, node2);
    }

    Formula isEnergized(int node) {
        return reachesSourceOr(node, Feature.NONE);
    }

    Formula hasSourceOrLoad(int node) {
        return reachesSourceOr(node, LOAD);
    }

    /** One side is energized, and the other has a source or load. */
    Formula carriesLoad(IntFunction<Formula> isEnergized, IntFunction<Formula> hasSourceOrLoad) {
        return allOf(
                hasSourceOrLoad.apply(node1),
                hasSourceOrLoad.apply(node2),
                anyOf(isEnergized.apply(node1), isEnergized.apply(node2)));
    }

    /** A live sensor at the terminal {@code node} acts as a source, unless one reaches it before the command. */
    private Formula reachesSourceOr(int node, int features) {
        Frame open = getOpenFrame();
        return open.equals(before)
                ? reachesWhileOpen(node, VOLTAGE | features)
                : anyOf(
                        reachesWhileOpen(node, SOURCE | features),
                        allOf(
                                open.reaches(node, LIVE_SENSOR),
                                not(reachesWhileOpen(node == node1 ? node2 : node1, SOURCE))));
    }
}
