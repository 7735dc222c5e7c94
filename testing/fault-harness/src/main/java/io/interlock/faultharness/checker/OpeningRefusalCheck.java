package io.interlock.faultharness.checker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.ScadaCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Judges every refusal of the opening of a load-breaking device: each reason must be allowed, and have its cause in the record. */
final class OpeningRefusalCheck {
    /** Other checks judge these against the permits and tags, or they are rules that need known readings. */
    private static final Set<String> ALLOWED_CODES = Set.of(
            "BYPASS_REMOVAL",
            "TAGGED",
            "PERMIT_CONFLICT",
            "DEVICE_RESERVED",
            "PERMIT_EXPIRED",
            "PERMIT_USED",
            "PERMIT_CANCELLED",
            "PERMIT_PREEMPTED",
            "SECTION_CHANGED");

    private static final long RECOVERY_NS = (long) (AvailabilityCheck.MAX_RECOVERY_SECONDS * 1e9);

    private final RunHistory run;
    private final Report report;
    private final OpeningCheck openings;
    private final HandoverHistory handovers;
    private final Map<String, List<Grid.Point>> switchesByStation;
    private final Map<String, List<TimedDecision>> dispatchesByStation = new HashMap<>();
    private final Map<Grid.Point, RecordedDecision> finalSuspicions = new HashMap<>();

    OpeningRefusalCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        openings = new OpeningCheck(run, report);
        handovers = new HandoverHistory(run.field(), run.service());
        switchesByStation = run.grid().listPoints().stream()
                .filter(point -> point.kind() != Grid.Kind.SENSOR)
                .collect(Collectors.groupingBy(Grid.Point::station));
    }

    void checkRefusals() {
        describeHandovers();
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            RecordedDecision decision = timed.decision();
            RecordedDecision suspicion = finalSuspicions.get(decision.device());
            if (suspicion != null) {
                report.addCase(
                        Promise.OPENING_EXCEPTION,
                        !decision.isAccepted(),
                        () -> decision + " uses the address that was suspect in " + suspicion);
            }
            trackSuspicion(timed);
            if (decision.isDispatched()) {
                dispatchesByStation
                        .computeIfAbsent(decision.device().station(), station -> new ArrayList<>())
                        .add(timed);
            } else if (decision.isLoadBreakingOpening() && !decision.isAccepted()) {
                List<String> codes = decision.reasonCodes().stream()
                        .filter(code -> !isJustified(code, timed))
                        .toList();
                report.addCase(
                        Promise.OPENING_EXCEPTION,
                        codes.isEmpty() && !decision.reasonCodes().isEmpty(),
                        () -> decision + " was refused without a cause in the record: " + codes);
            }
        }
    }

    private void describeHandovers() {
        int connectionCount = 0;
        int unexplainedCount = 0;
        for (String station : switchesByStation.keySet()) {
            for (long firstPollNs : run.field()
                    .listFirstPollTimesNs(station, run.startNs(), run.clients().getEndNs())) {
                // The connections before the first link sample belong to the start of the cluster.
                if (run.field().isDialed(station)
                        && run.service().findLastSample(firstPollNs).isPresent()
                        && run.service()
                                .listFaults(firstPollNs - RECOVERY_NS, firstPollNs)
                                .isEmpty()) {
                    connectionCount++;
                    unexplainedCount += handovers.wasLostOrStale(station, firstPollNs) ? 0 : 1;
                }
            }
        }
        report.addNote(
                "New IEC 104 and DNP3 connections between faults: %d; without evidence of a lost or stale one: %d"
                        .formatted(connectionCount, unexplainedCount));
    }

    private boolean isJustified(String code, TimedDecision refusal) {
        Grid.Point device = refusal.decision().device();
        return switch (code) {
            case "ALREADY_IN_POSITION" ->
                !hasConstantReport(device, true, refusal.earliestNs() - FieldHistory.MAX_READING_AGE_NS, refusal);
            case "UNDELIVERABLE" ->
                !isFresh(refusal)
                        || mayComeFromReplacedGateway(refusal)
                        || followsNecessaryHandover(refusal)
                        || mayHaveMissedDeadline(refusal);
            case "LOAD_INTERRUPTION", "NETWORK_SPLIT" ->
                !new SwitchingRules(run.createCertainWorld(refusal), device, false).hasParallelPath();
            // The record has no flows. The client check judges this rule where it knows them.
            case "BRANCH_OVERLOAD" -> !refusal.decision().uncertainReasonCodes().contains(code);
            case "ADDRESS_UNVERIFIED" ->
                dispatchesByStation.getOrDefault(device.station(), List.of()).stream()
                        .anyMatch(dispatch -> explainsSuspicion(dispatch, refusal));
            default -> ALLOWED_CODES.contains(code);
        };
    }

    /** No station of a run requires verification, so only a wrong movement after {@code dispatch} can block an address. */
    private boolean explainsSuspicion(TimedDecision dispatch, TimedDecision refusal) {
        RecordedDecision command = dispatch.decision();
        return hasWrongMovement(dispatch, refusal)
                && (isSuspicionFinal(dispatch, refusal)
                        || !isFresh(refusal)
                        || !hasConstantReport(
                                command.device(),
                                command.isClose(),
                                refusal.earliestNs() - FieldHistory.MAX_REPORT_DELAY_NS,
                                refusal));
    }

    private boolean hasWrongMovement(TimedDecision dispatch, TimedDecision refusal) {
        RecordedDecision command = dispatch.decision();
        Grid.Point refused = refusal.decision().device();
        // A station that was not fresh can report a movement any time later.
        long startNs = isFresh(dispatch) ? dispatch.earliestNs() - FieldHistory.MAX_REPORT_DELAY_NS : run.startNs();
        long endNs = Math.min(refusal.latestNs(), computeWindowEndNs(dispatch));
        return requireNonNull(switchesByStation.get(refused.station())).stream()
                .filter(other -> !other.equals(command.device())
                        && (other.equals(refused) || command.device().equals(refused)))
                .anyMatch(other -> run.field().hasTrippedTo(other, command.isClose(), startNs, endNs));
    }

    /**
     * Returns whether the service has seen, before {@code refusal}, that {@code dispatch} did not move its switch. A later trip or local
     * operation says nothing about the address, so from then on the suspicion must last, where it must end otherwise.
     */
    private boolean isSuspicionFinal(TimedDecision dispatch, TimedDecision refusal) {
        Grid.Point device = dispatch.decision().device();
        Value original = Value.fromBoolean(!dispatch.decision().isClose());
        long lastDepartureNs = computeWindowEndNs(dispatch) + FieldHistory.MAX_HIDDEN_TRAVEL_NS;
        long departureNs = run.field().listContactChangeTimesNs(device).stream()
                .filter(timeNs -> timeNs > lastDepartureNs)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return lastDepartureNs < refusal.earliestNs()
                && run.field()
                        .findConstantReport(device, dispatch.latestNs(), lastDepartureNs)
                        .equals(Optional.of(original))
                && run.findProofOfReading(
                                device, Set.of(original), lastDepartureNs, Math.min(departureNs, refusal.earliestNs()))
                        .isPresent();
    }

    private long computeWindowEndNs(TimedDecision dispatch) {
        return dispatch.latestNs() + (long) (openings.computeWindowSeconds(dispatch.decision()) * 1e9);
    }

    /** Records {@code refusal} if no arrival of a commanded switch can end the suspicion of its device. */
    private void trackSuspicion(TimedDecision refusal) {
        Grid.Point device = refusal.decision().device();
        if (refusal.decision().reasonCodes().contains("ADDRESS_UNVERIFIED") && !finalSuspicions.containsKey(device)) {
            List<TimedDecision> causes = dispatchesByStation.getOrDefault(device.station(), List.of()).stream()
                    .filter(dispatch -> hasWrongMovement(dispatch, refusal))
                    .toList();
            if (!causes.isEmpty() && causes.stream().allMatch(dispatch -> isSuspicionFinal(dispatch, refusal))) {
                finalSuspicions.put(device, refusal.decision());
            }
        }
    }

    /** After a fault has moved a station to another connection, its SCADA can still use the previous one. */
    private boolean mayComeFromReplacedGateway(TimedDecision refusal) {
        long recoveryStartNs = refusal.earliestNs() - RECOVERY_NS;
        LongStream startTimesNs = LongStream.concat(
                run.service().listFaults(recoveryStartNs, refusal.latestNs()).stream()
                        .mapToLong(RecordedObservation.HealedFault::startNs),
                run.clients().listObservations(RecordedObservation.ExternalFault.class).stream()
                        .filter(fault -> recoveryStartNs <= fault.healedNs())
                        .mapToLong(RecordedObservation.ExternalFault::startNs));
        return refusal.decision().requestKey().startsWith(ScadaCommand.USER + "/")
                && startTimesNs.anyMatch(startNs -> run.field()
                        .hasNewConnection(refusal.decision().device().station(), startNs, refusal.latestNs()));
    }

    /** Overload too can make a gateway lose a station, which counts like a fault if the record shows it. */
    private boolean followsNecessaryHandover(TimedDecision refusal) {
        return run.clients().findScadaCommand(refusal.decision()).isPresent()
                && !refusal.decision().citesDeliveryDeadline()
                && handovers.hasNecessaryHandover(
                        refusal.decision().device().station(), refusal.earliestNs() - RECOVERY_NS, refusal.latestNs());
    }

    /**
     * The delivery window of a SCADA's command starts at the proxy, or at the start of a stall of the proxy. So a fault or
     * an overload can outlast it. The record must show a confirmation that was itself late, or that fault.
     */
    private boolean mayHaveMissedDeadline(TimedDecision refusal) {
        ScadaCommand command =
                run.clients().findScadaCommand(refusal.decision()).orElse(null);
        if (command == null || !refusal.decision().citesDeliveryDeadline()) {
            return false;
        }
        return command.receiveNs() - command.sendNs() > MILLISECONDS.toNanos(AnswerTimeCheck.DEADLINE_MS)
                || (refusal.latestNs() - command.sendNs() > ExecutionCheck.PROXY_DELIVERY_NS
                        && !run.service()
                                .listFaults(command.sendNs() - RECOVERY_NS, refusal.latestNs())
                                .isEmpty());
    }

    private boolean isFresh(TimedDecision timed) {
        return run.service()
                .findFreshStations(timed)
                .test(timed.decision().device().station());
    }

    private boolean hasConstantReport(Grid.Point device, boolean isClosed, long startNs, TimedDecision refusal) {
        return run.field()
                .findConstantReport(device, startNs, refusal.latestNs())
                .equals(Optional.of(Value.fromBoolean(isClosed)));
    }
}
