package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;
import static io.interlock.core.topology.Features.VOLTAGE;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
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
    private final CommandSubsets subsets;
    private final Frame certain;
    private final Frame possible;

    /** {@code additionalCommand}, if not null, counts as outstanding too. */
    SupplyRules(WhatIf whatIf, Movement opening, @Nullable Movement additionalCommand) {
        this.whatIf = whatIf;
        this.opening = opening;
        subsets = new CommandSubsets(whatIf.getState(), additionalCommand);
        ContractedGraph graph = whatIf.getGraph(View.CONDUCTING);
        certain = new Frame(graph, point -> getState(point, Overlay.ALL_INACTIVE));
        possible = new Frame(graph, point -> getState(point, Overlay.ALL_ACTIVE));
    }

    Condition createViolation(ReasonCode rule) {
        if (!subsets.canBeCertainlyClosed(opening.device())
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
        listLoadNodes(far).forEach(node -> {
            if (hasCustomer(node)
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

    /** Lists the load nodes that {@code far} reaches without a source, after some subset of the commands. */
    private IntList listLoadNodes(int far) {
        if (hasSource(far)) {
            return IntList.of();
        }
        Overlay unsupplied = certain.overlay()
                .withFallback(
                        device -> PointState.of(!hasSource(whatIf.getModel().getNode1(device))
                                && !hasSource(whatIf.getModel().getNode2(device))));
        IntList nodes = NodeSearch.inView(whatIf, View.CONDUCTING, unsupplied, IntList.of(far))
                .listNodes();
        nodes.removeIf(node -> (whatIf.getState().getNodeFeatures(node) & LOAD) == 0);
        return nodes;
    }

    private Condition reachesCustomer(int far) {
        IntList nodes = listLoadNodes(far);
        return nodes.intStream().allMatch(this::hasCustomer)
                ? certain.reaches(far, LOAD)
                : anyOf(nodes.intStream()
                        .filter(this::hasCustomer)
                        .mapToObj(node -> certain.connects(far, node))
                        .toArray(Condition[]::new));
    }

    private boolean hasCustomer(int node) {
        return !whatIf.getModel().getNodeCustomers(node).isEmpty();
    }

    private boolean hasSource(int node) {
        return certain.graph().reachesFeature(Overlay.ALL_INACTIVE, node, SOURCE);
    }

    private Condition interruptsLoad(int near, int far) {
        Condition losesSource = allOf(
                anyOf(certain.reaches(near, VOLTAGE), certain.reaches(far, LIVE_SENSOR)),
                possible.reaches(near, SOURCE));
        Condition losesSensor = allOf(not(possible.reaches(far, LIVE_SENSOR)), certain.reaches(near, LIVE_SENSOR));
        return allOf(reachesCustomer(far), not(possible.reaches(far, SOURCE)), anyOf(losesSource, losesSensor));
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
    private PointState getState(int point, Overlay unknowns) {
        if (point == opening.device()) {
            return PointState.INACTIVE;
        }
        PointState state = subsets.getState(point, Overlay.EMPTY, unknowns);
        // Until its command opens it, an unknown device may be the last possible path to a source.
        boolean mayStillConduct =
                whatIf.getState().getReading(point).isUnknown() && unknowns.getState(point) == PointState.ACTIVE;
        return state == PointState.INACTIVE && mayStillConduct ? PointState.UNCERTAIN : state;
    }
}
