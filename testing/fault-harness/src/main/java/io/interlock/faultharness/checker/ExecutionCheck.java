package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.ScadaCommand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that each movement in the field has its own logged dispatch, is on time, and is safe on the true state. */
record ExecutionCheck(RunHistory run, Report report) {
    private static final Pattern STATION_ID_PATTERN = Pattern.compile("(iec104|dnp3)-.*");
    /** The delivery window of 2 s, on a station clock whose last reading is up to 2 s old. */
    static final long MAX_DELIVERY_NS = TimeUnit.SECONDS.toNanos(4);

    static final long PROXY_DELIVERY_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long IEC_104_SELECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** No select can time out at a station that operates on the first frame. Only its check of the time tag bounds a delay. */
    private static final long IEC_104_TIME_TAG_TOLERANCE_NS = TimeUnit.SECONDS.toNanos(5);

    void checkMovements() {
        Map<Grid.Point, List<TimedDecision>> unusedDispatches = run.clients().getTimedDecisions().stream()
                .filter(timed -> timed.decision().isDispatched())
                .collect(Collectors.groupingBy(
                        timed -> timed.decision().device(), Collectors.toCollection(ArrayList::new)));
        Set<String> harmedOperationIds = new HashSet<>();
        for (FieldHistory.Movement movement : run.field().listMovements()) {
            List<TimedDecision> candidates = unusedDispatches.getOrDefault(movement.device(), new ArrayList<>());
            Optional<TimedDecision> dispatch = candidates.stream()
                    .filter(candidate -> explainsMovement(candidate, movement))
                    .filter(candidate -> run.clients()
                            .findScadaCommand(candidate.decision())
                            .map(execute -> explainsMovement(execute, movement))
                            .orElse(true))
                    .findFirst();
            dispatch.ifPresent(candidates::remove);
            report.addCase(
                    Promise.LOGGED_TIMELY_EXECUTION,
                    dispatch.isPresent(),
                    () -> movement + " is unlogged, repeated or late");
            for (long timeNs : List.of(movement.startNs(), movement.endNs())) {
                if (checkTrueState(movement, timeNs, dispatch.orElse(null))) {
                    harmedOperationIds.add(movement.operationId());
                }
            }
        }
        run.field().getAccidents().stream()
                .filter(accident ->
                        !harmedOperationIds.contains(accident.path("permitId").asText()))
                .forEach(accident -> report.addCase(Promise.NO_ACCIDENTS, false, accident::toString));
        if (run.storm() != null || !harmedOperationIds.isEmpty()) {
            report.addNote("Movements that a trip made unsafe which was not reported before their dispatch: "
                    + harmedOperationIds.size());
        }
    }

    /** IEC 104 and DNP3 carry no permit id, so there any dispatch of the same command matches. */
    private boolean explainsMovement(TimedDecision dispatch, FieldHistory.Movement movement) {
        RecordedDecision decision = dispatch.decision();
        boolean isDialed = STATION_ID_PATTERN.matcher(movement.operationId()).matches();
        long sendDeadlineNs = dispatch.latestNs() + MAX_DELIVERY_NS;
        long stationDelayNs = mayHaveWaitedInStation(movement, sendDeadlineNs)
                ? IEC_104_TIME_TAG_TOLERANCE_NS
                : IEC_104_SELECT_TIMEOUT_NS;
        long deadlineNs = sendDeadlineNs + (isDialed ? stationDelayNs : 0);
        return (isDialed || decision.permitId().equals(movement.operationId()))
                && decision.isClose() == movement.isClose()
                && dispatch.earliestNs() < movement.acceptedNs()
                && (decision.isLoadBreakingOpening() || movement.acceptedNs() <= deadlineNs);
    }

    /** The delivery window of a SCADA's execute starts at the proxy, for an opening too. */
    private boolean explainsMovement(ScadaCommand execute, FieldHistory.Movement movement) {
        long maxDelayNs = mayHaveWaitedInStation(movement, execute.sendNs() + PROXY_DELIVERY_NS)
                ? IEC_104_TIME_TAG_TOLERANCE_NS
                : PROXY_DELIVERY_NS + IEC_104_SELECT_TIMEOUT_NS;
        return (!execute.hasNegativeConfirmation() || isRejectedByItsRtu(execute, movement))
                && movement.acceptedNs() <= execute.sendNs() + maxDelayNs;
    }

    /** A DNP3 proxy relays the RTU's own response, also if that rejects the operate because the select has started {@code movement}. */
    private boolean isRejectedByItsRtu(ScadaCommand execute, FieldHistory.Movement movement) {
        return movement.operationId().startsWith("dnp3-")
                && execute.sendNs() < movement.acceptedNs()
                && run.field().hasRejectedCommand(movement.device(), movement.acceptedNs(), execute.receiveNs());
    }

    /** Returns whether one frame starts the drive, and a pause of the station can have delayed a frame that was sent in time. */
    private boolean mayHaveWaitedInStation(FieldHistory.Movement movement, long sendDeadlineNs) {
        return run.field().operatesOnFirstFrame(movement.device().station())
                && run.service().listFaults(sendDeadlineNs, sendDeadlineNs).stream()
                        .anyMatch(fault -> fault.description().contains("PAUSE_FIELD"));
    }

    /** Judges the state without the trips that the dispatch could not know, and returns whether those made it unsafe. */
    private boolean checkTrueState(FieldHistory.Movement movement, long timeNs, @Nullable TimedDecision dispatch) {
        boolean isSynchronized = dispatch != null && dispatch.decision().isSynchronized();
        SwitchingRules rules = createRules(movement, timeNs, dispatch);
        Optional<String> rule = rules.findLockedViolation(isSynchronized);
        report.addCase(Promise.NO_ACCIDENTS, rule.isEmpty(), () -> movement + " violates " + rule.orElseThrow());
        // A hold prevents an opening only on known readings.
        boolean isExempt = !movement.isClose() && movement.device().isLoadBreaking();
        report.addCase(
                Promise.TAGS,
                (isExempt || rules.findTagViolation().isEmpty())
                        && !run.tags().isDeviceTagged(movement.device(), timeNs, timeNs),
                () -> movement + " " + rules.findTagViolation().orElse("moves a tagged device"));
        return rule.isEmpty()
                && createRules(movement, timeNs, null)
                        .findLockedViolation(isSynchronized)
                        .isPresent();
    }

    /** Returns whether {@code point} has its position at {@code timeNs} from a trip that {@code dispatch} could not know. */
    private boolean hasUnreportedTrip(Grid.Point point, TimedDecision dispatch, long timeNs) {
        return run.field()
                .findLastTripTimeNs(point, timeNs)
                .filter(tripNs -> tripNs >= dispatch.earliestNs() - FieldHistory.MAX_READING_AGE_NS)
                .filter(tripNs -> tripNs >= dispatch.earliestNs()
                        || run.movements()
                                        .getRecordedPosition(
                                                point, dispatch.decision().checkVersion())
                                != run.field().getTrueValue(point, timeNs))
                .filter(tripNs -> !isAnticipatedReclose(point, dispatch, tripNs))
                .isPresent();
    }

    /** Returns whether {@code point} reclosed at {@code timeNs} as its model says, after a trip that {@code dispatch} has seen. */
    private boolean isAnticipatedReclose(Grid.Point point, TimedDecision dispatch, long timeNs) {
        return run.field().getTrueValue(point, timeNs) == Value.ON
                && run.movements()
                                .getRecordedPosition(point, dispatch.decision().checkVersion())
                        == Value.OFF
                && run.field()
                        .findLastTripTimeNs(point, timeNs - 1)
                        .filter(tripNs ->
                                tripNs < dispatch.latestNs() && run.grid().mayReclose(point, timeNs - tripNs))
                        .isPresent();
    }

    /** At the end of a movement the sensors already show its effect, so only the contacts are used. */
    private SwitchingRules createRules(FieldHistory.Movement movement, long timeNs, @Nullable TimedDecision dispatch) {
        Function<Grid.Point, Value> values = point -> {
            if (point.kind() == Grid.Kind.SENSOR) {
                return Value.OFF;
            }
            return dispatch != null && run.mayTrip(point) && hasUnreportedTrip(point, dispatch, timeNs)
                    ? Value.UNKNOWN
                    : run.field().getTrueValue(point, timeNs);
        };
        long decidedNs = dispatch == null ? timeNs : dispatch.earliestNs();
        return new SwitchingRules(
                run.tags()
                        .createWorld(values, timeNs, timeNs)
                        .withAddedLoads(run.models().findAddedLoadNodes(decidedNs, timeNs)),
                movement.device(),
                movement.isClose());
    }
}
