package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.BRANCH;
import static io.interlock.core.topology.Features.INFEED;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;

import io.interlock.core.model.GridModel;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.View;
import org.jspecify.annotations.Nullable;

/** The current that a disconnector would switch: none, charging current, or load current. */
final class DisconnectorDuty {
    private final Frame before;
    private final Frame openBefore;
    private final Frame open;
    private final int disconnector;
    private final int node1;
    private final int node2;
    private final @Nullable Movement close;

    /** Describes the duty in {@code before}, or after {@code close} if that is not null. */
    DisconnectorDuty(GridModel model, int disconnector, Frame before, @Nullable Movement close) {
        this.before = before;
        this.close = close;
        this.disconnector = disconnector;
        openBefore = before.withPosition(disconnector, false);
        open = close == null ? openBefore : openBefore.withPosition(close.device(), true);
        node1 = model.getNode1(disconnector);
        node2 = model.getNode2(disconnector);
    }

    Condition switchesLoad() {
        return allOf(
                open.reaches(node1, INFEED),
                open.reaches(node2, INFEED),
                not(open.withView(View.SWITCHES_ONLY).connects(node1, node2)),
                reachesSourceOr(node1, LOAD),
                reachesSourceOr(node2, LOAD),
                anyOf(reachesSourceOr(node1, SOURCE), reachesSourceOr(node2, SOURCE)));
    }

    Condition switchesChargingCurrent() {
        return anyOf(chargesSide(node1, node2), chargesSide(node2, node1));
    }

    private Condition chargesSide(int near, int far) {
        return allOf(
                open.reachesWithout(far, BRANCH, SOURCE | LOAD),
                not(reachesUnexplainedSensor(far)),
                anyOf(open.reachesSeparately(near, SOURCE, far), reachesUnexplainedSensor(near)));
    }

    private Condition reachesSourceOr(int node, int features) {
        return anyOf(open.reaches(node, SOURCE | features), reachesUnexplainedSensor(node));
    }

    /** A live sensor that no source reaches before the command acts as a source. */
    private Condition reachesUnexplainedSensor(int node) {
        if (close == null) {
            return hadUnexplainedSensor(node);
        }
        return anyOf(
                hadUnexplainedSensor(node),
                close.matchEitherSide(
                        (near, far) -> allOf(hadUnexplainedSensor(far), openBefore.connects(node, near))));
    }

    private Condition hadUnexplainedSensor(int node) {
        Condition suppliedThroughDisconnector = allOf(
                before.isClosed(disconnector),
                before.withPosition(disconnector, true).reaches(node, SOURCE));
        return allOf(openBefore.reachesWithout(node, LIVE_SENSOR, SOURCE), not(suppliedThroughDisconnector));
    }
}
