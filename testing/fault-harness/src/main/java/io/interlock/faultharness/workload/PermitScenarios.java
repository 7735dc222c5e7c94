package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Timing;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Attempts to use a permit twice, late, after its cancellation or after a change, and to reuse a request id. */
record PermitScenarios(WorkloadContext context) {
    private static final long EXPIRED_PERMIT_AGE_MS = 30_050;
    /** After this time the service has either seen a change, or must count its station as unknown. */
    static final long CHANGE_VISIBILITY_MS = 2_100;

    private static final int MAX_PERMIT_ATTEMPTS = 5;

    private record HeldPermit(Operator holder, String id, Grid.Point device) {
        void dispatchPermit() {
            holder.dispatchPermit(id);
        }
    }

    /** Requests the opposite position of a random switch. Most such commands are unsafe. */
    void submitRandomCommand() {
        Targets targets = context.targets();
        Grid.Point device = context.pickElement(
                context.random().nextBoolean() ? targets.switches : targets.contendedStationSwitches);
        Operator operator = context.pickOperator();
        ObjectNode command = operator.createCommand(device, !context.field().isClosed(device.id()));
        operator.submitCommand(command).ifPresent(decision -> {
            switch (context.random().nextInt(10)) {
                case 0, 1 ->
                    context.client()
                            .getResource("/v1/decisions/"
                                    + decision.path("decisionId").asText());
                case 2 -> operator.submitCommand(command);
                case 3 ->
                    operator.submitCommand(command.deepCopy()
                            .put("device", context.pickElement(targets.switches).id()));
                default -> {}
            }
            Operator.findPermitId(decision)
                    .ifPresent(permitId -> raceOnPermit(new HeldPermit(operator, permitId, device)));
        });
    }

    /** Sends one permit to several replicas at once. */
    void raceOnNewPermit() {
        obtainPermit().ifPresent(this::raceOnPermit);
    }

    private void raceOnPermit(HeldPermit permit) {
        Timing.sleepMs(context.random().nextInt(500));
        Runnable competitor = context.random().nextBoolean()
                ? permit::dispatchPermit
                : () -> permit.holder().cancelPermit(permit.id());
        WorkloadContext.runConcurrently(List.of(permit::dispatchPermit, competitor), Runnable::run);
    }

    boolean obtainAndCancelPermit() {
        Optional<HeldPermit> permit = obtainPermit();
        permit.ifPresent(held -> held.holder().cancelPermit(held.id()));
        return permit.isPresent();
    }

    /** Requests a permit for each of {@code devices} while it holds the earlier ones, and then cancels them all. */
    void holdAndCancelPermits(List<Grid.Point> devices) {
        Operator operator = context.pickOperator();
        List<String> permitIds = devices.stream()
                .flatMap(device ->
                        operator.requestPermit(device, !context.field().isClosed(device.id())).stream())
                .toList();
        permitIds.forEach(operator::cancelPermit);
    }

    void dispatchAfterExpiry() {
        obtainPermit().ifPresent(permit -> {
            Timing.sleepMs(EXPIRED_PERMIT_AGE_MS);
            permit.dispatchPermit();
        });
    }

    /** Changes the report of a neighboring switch and changes it back, which leaves the command safe. */
    void dispatchAfterSectionChange() {
        obtainPermit().ifPresent(permit -> {
            Grid.Point neighbor = context.pickElement(
                    context.grid().getPointsAt(permit.device().node2()).stream()
                            .filter(point -> point.kind() != Grid.Kind.SENSOR)
                            .toList());
            toggleReport(neighbor);
            permit.dispatchPermit();
        });
    }

    /** Changes the report of {@code device} and changes it back, and waits until the service must have seen that. */
    void toggleReport(Grid.Point device) {
        context.field().setChatter(device.id(), 20);
        Timing.sleepMs(50);
        context.field().setChatter(device.id(), 0);
        Timing.sleepMs(CHANGE_VISIBILITY_MS);
    }

    /** Applies {@code change} to the device of a new permit, and then dispatches that permit. */
    void dispatchAfter(Consumer<Grid.Point> change) {
        obtainPermit().ifPresent(permit -> {
            change.accept(permit.device());
            permit.dispatchPermit();
        });
    }

    private Optional<HeldPermit> obtainPermit() {
        Operator operator = context.pickOperator();
        for (int attempt = 0; attempt < MAX_PERMIT_ATTEMPTS; attempt++) {
            Grid.Point device = context.pickElement(context.targets().openDisconnectors);
            Optional<String> permitId =
                    operator.requestPermit(device, !context.field().isClosed(device.id()));
            if (permitId.isPresent()) {
                return Optional.of(new HeldPermit(operator, permitId.get(), device));
            }
        }
        return Optional.empty();
    }
}
