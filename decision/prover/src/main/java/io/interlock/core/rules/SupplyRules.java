package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;
import static io.interlock.core.topology.Features.VOLTAGE;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.OutstandingCommand;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.NodeSearch;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The rules for opening a load-breaking device. They count only if, for some subset of the outstanding commands, they
 * are violated for every value of the unknown readings.
 *
 * <p>So the variables of these conditions are the outstanding commands alone. Reachability is monotone, so a path exists
 * for every value if it exists with all unknown points inactive, and for none if it is absent with all of them active.
 */
final class SupplyRules {
    private final WhatIf whatIf;
    private final Movement opening;
    private final @Nullable Movement additionalCommand;
    private final Frame certain;
    private final Frame possible;

    /** {@code additionalCommand}, if not null, counts as outstanding too. */
    SupplyRules(WhatIf whatIf, Movement opening, @Nullable Movement additionalCommand) {
        this.whatIf = whatIf;
        this.opening = opening;
        this.additionalCommand = additionalCommand;
        ContractedGraph graph = whatIf.getGraph(View.CONDUCTING);
        certain = new Frame(graph, point -> getState(point, false));
        possible = new Frame(graph, point -> getState(point, true));
    }

    Condition createViolation(ReasonCode rule) {
        if (whatIf.getState().getReading(opening.device()) != Reading.CLOSED
                || whatIf.areCertainlyConnected(View.CONDUCTING, opening.node1(), opening.node2())) {
            return Condition.of(false);
        }
        return rule == ReasonCode.NETWORK_SPLIT ? splitsNetwork() : opening.matchEitherSide(this::interruptsLoad);
    }

    /** Lists the load nodes that the opening interrupts for some subset of the outstanding commands. */
    IntList listInterruptedNodes(WitnessSearch search) {
        IntList interrupted = new IntArrayList();
        addInterruptedNodes(search, opening.node1(), opening.node2(), interrupted);
        addInterruptedNodes(search, opening.node2(), opening.node1(), interrupted);
        return interrupted;
    }

    private void addInterruptedNodes(WitnessSearch search, int near, int far, IntList interrupted) {
        Condition interruption = interruptsLoad(near, far);
        if (search.findWitness(interruption) == null) {
            return;
        }
        Overlay unsupplied = certain.overlay()
                .withFallback(
                        device -> PointState.of(!hasSource(whatIf.getModel().getNode1(device))
                                && !hasSource(whatIf.getModel().getNode2(device))));
        NodeSearch.inView(whatIf, View.CONDUCTING, unsupplied, IntList.of(far))
                .listNodes()
                .forEach(node -> {
                    if ((whatIf.getState().getNodeFeatures(node) & LOAD) != 0
                            && (whatIf.areCertainlyConnected(View.CONDUCTING, far, node)
                                    || search.isBudgetSpent()
                                    || search.findWitnessAssuming(
                                                    allOf(certain.connectsWithout(far, node, SOURCE), interruption),
                                                    Overlay.EMPTY)
                                            != null)) {
                        interrupted.add(node);
                    }
                });
    }

    private boolean hasSource(int node) {
        return certain.graph().reachesFeature(Overlay.ALL_INACTIVE, node, SOURCE);
    }

    private Condition interruptsLoad(int near, int far) {
        Condition losesSource = allOf(
                anyOf(certain.reaches(near, VOLTAGE), certain.reaches(far, LIVE_SENSOR)),
                possible.reaches(near, SOURCE));
        Condition losesSensor = allOf(not(possible.reaches(far, LIVE_SENSOR)), certain.reaches(near, LIVE_SENSOR));
        return allOf(certain.reaches(far, LOAD), not(possible.reaches(far, SOURCE)), anyOf(losesSource, losesSensor));
    }

    private Condition splitsNetwork() {
        int node1 = opening.node1();
        int node2 = opening.node2();
        return allOf(
                staysEnergized(node1, node2),
                staysEnergized(node2, node1),
                not(possible.withView(View.SYNCHRONOUS).connects(node1, node2)));
    }

    /** A live sensor on {@code near} counts only if no source on {@code far} could explain it. */
    private Condition staysEnergized(int near, int far) {
        return anyOf(
                certain.reaches(near, SOURCE),
                allOf(certain.reaches(near, LIVE_SENSOR), not(possible.reaches(far, SOURCE))));
    }

    /** Returns the state of {@code point} after the opening, or UNCERTAIN if the subset of commands selects it. */
    private PointState getState(int point, boolean unknownIsActive) {
        if (point == opening.device()) {
            return PointState.INACTIVE;
        }
        Reading reading = whatIf.getState().getReading(point);
        boolean canBeActive = reading.isUnknown() ? unknownIsActive : reading.isActive();
        // An unknown device that an outstanding command closes violates at least as much closed as it does unknown.
        boolean canBeInactive = reading == Reading.OPEN;
        for (OutstandingCommand outstanding : whatIf.getState().getOutstanding(point)) {
            canBeActive |= outstanding.command().isClose();
            canBeInactive |= !outstanding.command().isClose();
        }
        if (additionalCommand != null && additionalCommand.device() == point) {
            canBeActive |= additionalCommand.isClose();
            canBeInactive |= !additionalCommand.isClose();
        }
        return canBeActive && canBeInactive ? PointState.UNCERTAIN : PointState.of(canBeActive);
    }
}
