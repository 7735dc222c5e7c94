package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What the service can have known at one decision. A point is <em>uncertain</em> if the service had to allow for both
 * of its values: its station was stale, it reported no definite value, or it had an outstanding permit. The checker
 * may choose those values. A point whose report changed in the last 2 s is UNKNOWN to the checker, because the service
 * may rightly have used either report.
 */
final class DecisionView {
    /** A choice of values for the uncertain points. */
    enum Assumption {
        TRUE_VALUES,
        PERMITS_EXECUTED,
        UNCERTAIN_CLOSED,
        UNCERTAIN_EARTHED,
        UNCERTAIN_OPEN_AND_EARTHED
    }

    private final RunHistory run;
    private final TimedDecision timed;
    private final Map<String, Value> outstandingTargets;
    private final Map<String, Boolean> stalenessByStation = new HashMap<>();

    /** {@code outstandingTargets} maps the device of each other outstanding permit to its commanded value. */
    DecisionView(RunHistory run, TimedDecision timed, Map<String, Value> outstandingTargets) {
        this.run = run;
        this.timed = timed;
        this.outstandingTargets = outstandingTargets;
    }

    boolean isStale(String station) {
        return stalenessByStation.computeIfAbsent(station, key -> run.proofs().isStale(station, timed));
    }

    /** Returns the reading that the service must have used for {@code point}, if the record determines it. */
    Optional<Value> findReading(Grid.Point point) {
        return isStale(point.station())
                ? Optional.of(Value.UNKNOWN)
                : run.field()
                        .findConstantReport(
                                point, timed.earliestNs() - FieldHistory.MAX_READING_AGE_NS, timed.latestNs());
    }

    SwitchingRules createRules(Assumption assumption) {
        return createRules(point -> getValue(point, assumption));
    }

    private SwitchingRules createRules(Function<Grid.Point, Value> values) {
        return new SwitchingRules(
                run.tags()
                        .createWorld(values, timed.earliestNs(), timed.latestNs())
                        .withAddedLoads(run.models().findAddedLoadNodes(timed.earliestNs(), timed.latestNs())),
                timed.decision().device(),
                timed.decision().isClose());
    }

    private Value getValue(Grid.Point point, Assumption assumption) {
        if (!outstandingTargets.containsKey(point.id())) {
            Optional<Value> reading = findReading(point);
            if (reading.isEmpty() || reading.get() != Value.UNKNOWN) {
                return reading.orElse(Value.UNKNOWN);
            }
        }
        Value trueValue = run.field().getTrueValue(point, timed.earliestNs());
        boolean isEarthingSwitch = point.kind() == Grid.Kind.EARTHING_SWITCH;
        return switch (assumption) {
            case TRUE_VALUES -> trueValue;
            case PERMITS_EXECUTED -> outstandingTargets.getOrDefault(point.id(), trueValue);
            case UNCERTAIN_CLOSED -> Value.ON;
            case UNCERTAIN_EARTHED -> isEarthingSwitch ? Value.ON : trueValue;
            case UNCERTAIN_OPEN_AND_EARTHED -> Value.fromBoolean(isEarthingSwitch);
        };
    }
}
