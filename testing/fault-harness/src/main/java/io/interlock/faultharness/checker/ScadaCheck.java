package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.ScadaCommand;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks that the proxies dispatch only what the SCADA executed, confirm only what is logged, and repeat nothing. */
record ScadaCheck(RunHistory run, Report report) {
    private static final long REPEAT_WINDOW_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long OPENING_REPEAT_WINDOW_NS = TimeUnit.SECONDS.toNanos(10);

    void checkCommands() {
        ClientHistory clients = run.clients();
        Set<String> dispatchedKeys = new HashSet<>();
        for (RecordedDecision decision : clients.getDecisions()) {
            if (decision.isDispatched() && decision.requestKey().startsWith(ScadaCommand.USER + "/")) {
                dispatchedKeys.add(decision.requestKey());
                report.addCase(
                        Promise.SCADA_COMMANDS,
                        clients.findScadaCommand(decision)
                                .filter(ScadaCheck::isExecute)
                                .isPresent(),
                        () -> decision + " has no execute");
            }
        }
        for (ScadaCommand command : clients.listObservations(ScadaCommand.class)) {
            if (isExecute(command) && command.hasPositiveConfirmation()) {
                report.addCase(
                        Promise.SCADA_COMMANDS,
                        dispatchedKeys.contains(command.formatRequestKey()),
                        () -> command + " has no logged dispatch");
            }
        }
        checkRepetitions();
    }

    private void checkRepetitions() {
        Map<Grid.Point, List<FieldHistory.Movement>> movements =
                run.field().listMovements().stream().collect(Collectors.groupingBy(FieldHistory.Movement::device));
        Map<Grid.Point, TimedDecision> lastDispatches = new HashMap<>();
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            RecordedDecision decision = timed.decision();
            TimedDecision last = lastDispatches.get(decision.device());
            if (last != null
                    && run.clients().findScadaCommand(decision).isPresent()
                    && isRepetition(last, timed, movements.getOrDefault(decision.device(), List.of()))) {
                report.addCase(
                        Promise.SCADA_COMMANDS, !decision.isAccepted(), () -> decision + " repeats " + last.decision());
            }
            if (decision.isDispatched()) {
                lastDispatches.put(decision.device(), timed);
            }
        }
    }

    /** A movement that {@code second} cannot have caused shows that {@code first} did not fail. */
    private static boolean isRepetition(
            TimedDecision first, TimedDecision second, List<FieldHistory.Movement> movements) {
        boolean isClose = first.decision().isClose();
        long windowNs = first.decision().isLoadBreakingOpening() ? OPENING_REPEAT_WINDOW_NS : REPEAT_WINDOW_NS;
        List<Long> acceptTimesNs = movements.stream()
                .filter(movement -> movement.isClose() == isClose && movement.endNs() > movement.startNs())
                .map(FieldHistory.Movement::acceptedNs)
                .filter(timeNs -> timeNs > first.earliestNs() && timeNs < second.latestNs())
                .toList();
        return isClose == second.decision().isClose()
                && second.latestNs() - first.earliestNs() < windowNs
                && (acceptTimesNs.size() > 1
                        || acceptTimesNs.stream().anyMatch(timeNs -> timeNs < second.earliestNs()));
    }

    private static boolean isExecute(ScadaCommand command) {
        return command.step().equals("EXECUTE");
    }
}
