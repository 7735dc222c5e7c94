package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that no step of an order recloses a trip without a release, or is dispatched after the order's cancellation. */
final class OrderStopCheck {
    /** All attempts of one request. It took effect, if at all, between the two times. */
    private record Call(RecordedExchange attempt, long firstSendNs, long firstSuccessNs) {
        Call(RecordedExchange attempt) {
            this(attempt, attempt.sendNs(), attempt.hasSucceeded() ? attempt.receiveNs() : Long.MAX_VALUE);
        }

        Call mergeWith(Call other) {
            return new Call(
                    attempt, Math.min(firstSendNs, other.firstSendNs), Math.min(firstSuccessNs, other.firstSuccessNs));
        }

        String getField(String pointer) {
            return attempt.request().at(pointer).asText();
        }
    }

    private final RunHistory run;
    private final Report report;
    private final Map<String, Call> steps;
    private final List<Call> releases;
    private final Map<String, TimedDecision> acceptedDecisions;
    private final Map<Grid.Point, List<TimedDecision>> dispatchesByDevice;

    OrderStopCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        steps = collectCalls(run.clients().listExchanges("POST", "/v1/commands").stream()
                .filter(command -> command.request().hasNonNull("orderId"))
                .toList());
        releases = List.copyOf(collectCalls(run.clients().listExchanges("POST", "/v1/switch-releases"))
                .values());
        acceptedDecisions = run.clients().getTimedDecisions().stream()
                .filter(timed -> timed.decision().isAccepted())
                .collect(Collectors.toMap(
                        timed -> timed.decision().requestKey(), timed -> timed, (first, second) -> first));
        dispatchesByDevice = run.clients().getTimedDecisions().stream()
                .filter(timed -> timed.decision().isDispatched())
                .collect(Collectors.groupingBy(timed -> timed.decision().device()));
    }

    private static Map<String, Call> collectCalls(List<RecordedExchange> attempts) {
        return attempts.stream()
                .collect(Collectors.toMap(RecordedExchange::formatRequestKey, Call::new, Call::mergeWith));
    }

    void checkSteps() {
        for (RecordedObservation.Trip trip : run.clients().listObservations(RecordedObservation.Trip.class)) {
            steps.values().stream()
                    .filter(step -> step.getField("/device").equals(trip.device())
                            && step.getField("/action").equals("CLOSE")
                            && step.firstSendNs() > trip.endNs() + FieldHistory.MAX_READING_AGE_NS)
                    .forEach(step -> checkReclosing(step, trip));
        }
        checkCancellations();
    }

    private void checkReclosing(Call step, RecordedObservation.Trip trip) {
        TimedDecision accepted = acceptedDecisions.get(step.attempt().formatRequestKey());
        long endNs = accepted == null ? step.firstSendNs() : accepted.latestNs();
        Grid.Point breaker = run.grid().getPoint(trip.device());
        boolean isStillOpen = run.field()
                .findConstantReport(breaker, trip.endNs(), step.firstSendNs())
                .equals(Optional.of(Value.OFF));
        if (isStillOpen && !mayHaveBeenCommanded(breaker, trip, step) && !mayBeReleased(trip, step, endNs)) {
            report.addCase(
                    Promise.ORDER_STOPS,
                    accepted == null,
                    () -> step.attempt().request() + " recloses a trip that has no release");
        }
    }

    /** A dispatched opening explains the movement to the service, unless a later close shows that it had ended. */
    private boolean mayHaveBeenCommanded(Grid.Point breaker, RecordedObservation.Trip trip, Call step) {
        boolean isOpeningUnderWay = false;
        for (TimedDecision dispatch : dispatchesByDevice.getOrDefault(breaker, List.of())) {
            if (!dispatch.decision().isClose()) {
                isOpeningUnderWay |= dispatch.earliestNs() < step.firstSendNs();
            } else if (dispatch.latestNs() < trip.startNs()) {
                isOpeningUnderWay = false;
            }
        }
        return isOpeningUnderWay;
    }

    private boolean mayBeReleased(RecordedObservation.Trip trip, Call step, long endNs) {
        List<Call> calls = releases.stream()
                .filter(call -> call.getField("/devices/0").equals(trip.device()))
                .toList();
        long endedBeforeNs = calls.stream()
                .filter(call -> call.getField("/withdraw").equals("true") && call.firstSuccessNs() < step.firstSendNs())
                .mapToLong(Call::firstSendNs)
                .reduce(trip.startNs(), Math::max);
        return calls.stream()
                .anyMatch(call -> !call.getField("/withdraw").equals("true")
                        && call.firstSendNs() < endNs
                        && call.firstSuccessNs() > endedBeforeNs);
    }

    private void checkCancellations() {
        Map<String, List<RecordedExchange>> cancellations = run.clients().groupExchangesById("DELETE", "/v1/orders/.+");
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            PermitHistory permit = run.permits().get(timed.decision().permitId());
            Call step =
                    permit == null ? null : steps.get(permit.issue().decision().requestKey());
            if (step != null
                    && cancellations.getOrDefault(step.getField("/orderId"), List.of()).stream()
                            .anyMatch(attempt -> attempt.hasSucceeded() && attempt.receiveNs() < timed.earliestNs())) {
                report.addCase(
                        Promise.ORDER_STOPS,
                        !timed.decision().isAccepted(),
                        () -> timed.decision() + " followed the cancellation of its order");
            }
        }
    }
}
