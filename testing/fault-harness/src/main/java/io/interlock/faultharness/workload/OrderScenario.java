package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Timing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Operators who switch an uncontended line off and on with a stored order, and press on with its steps despite a hold, a
 * trip, a withdrawn release or a cancellation.
 */
final class OrderScenario {
    private static final Duration MOVEMENT_TIMEOUT = Duration.ofSeconds(3);

    private final WorkloadContext context;
    private final List<Targets.Circuit> circuits;
    private final Set<Targets.Circuit> busyCircuits;

    /** Other scenarios share {@code busyCircuits}, which must be thread-safe. */
    OrderScenario(WorkloadContext context, Set<Targets.Circuit> busyCircuits) {
        this.context = context;
        this.busyCircuits = busyCircuits;
        circuits = context.targets().uncontendedCircuits.stream()
                .filter(circuit -> !circuit.listBreakers().isEmpty()
                        && circuit.listBreakers().stream()
                                .allMatch(breaker -> breaker.kind() == Grid.Kind.BREAKER && breaker.isNormallyClosed()))
                .toList();
    }

    void runOrder() {
        if (circuits.isEmpty()) {
            return;
        }
        Targets.Circuit circuit = context.pickElement(circuits);
        if (!busyCircuits.add(circuit)) {
            return;
        }
        Operator operator = context.pickOperator();
        operator.createResource("/v1/orders", createOrder(circuit.listBreakers()))
                .ifPresent(id -> new OrderRun(operator, id, circuit).runVariant());
        circuit.listBreakers().stream()
                .filter(breaker -> !context.field().isClosed(breaker.id()))
                .forEach(breaker -> operator.operateDevice(breaker, true));
        busyCircuits.remove(circuit);
    }

    /** The order opens and closes all {@code breakers}, and then the first one again. */
    private ObjectNode createOrder(List<Grid.Point> breakers) {
        ObjectNode order = context.client().createBody().put("title", "fault check");
        for (List<Grid.Point> devices : List.of(breakers, breakers.subList(0, 1))) {
            for (String action : List.of("OPEN", "CLOSE")) {
                devices.forEach(device -> order.withArrayProperty("steps")
                        .addObject()
                        .put("device", device.id())
                        .put("action", action));
            }
        }
        return order;
    }

    private boolean waitForResource(String path, Predicate<JsonNode> condition) {
        return Timing.waitUntil(
                MOVEMENT_TIMEOUT,
                () -> context.client().getResource(path).filter(condition).isPresent());
    }

    private final class OrderRun {
        private final Operator operator;
        private final String orderId;
        private final String path;
        private final Grid.Line line;
        private final Grid.Point firstBreaker;
        private final int breakerCount;
        private final int stepCount;

        OrderRun(Operator operator, String orderId, Targets.Circuit circuit) {
            this.operator = operator;
            this.orderId = orderId;
            path = "/v1/orders/" + orderId;
            line = circuit.line();
            firstBreaker = circuit.listBreakers().getFirst();
            breakerCount = circuit.listBreakers().size();
            stepCount = 2 * breakerCount + 2;
        }

        void runVariant() {
            operator.postRequest(path + "/start", context.client().createBody());
            switch (context.random().nextInt(4)) {
                case 0 -> runStepsUnderHold();
                case 1 -> runStepsAfterTrip(0);
                case 2 -> runStepsAfterTrip(2 * breakerCount);
                default -> runSteps(context.random().nextInt(stepCount));
            }
            cancelOrder();
        }

        private void runStepsUnderHold() {
            if (runSteps(breakerCount)) {
                Optional<String> tagId = operator.addTag("HOLD", "line", line.id());
                runSteps(stepCount);
                tagId.ifPresent(operator::removeTag);
                runSteps(stepCount);
            }
        }

        private void runStepsAfterTrip(int stepCountBeforeTrip) {
            if (!runSteps(stepCountBeforeTrip)
                    || !waitForResource(
                            "/v1/points/" + FieldControl.encodeId(firstBreaker.id()),
                            point -> point.path("reading").asText().equals("CLOSED"))) {
                return;
            }
            long startNs = System.nanoTime();
            context.field().tripBreaker(firstBreaker.id());
            context.recorder()
                    .addObservation(new RecordedObservation.Trip(firstBreaker.id(), startNs, System.nanoTime()));
            Timing.sleepMs(PermitScenarios.CHANGE_VISIBILITY_MS);
            resumeSteps();
            releaseBreaker(false);
            releaseBreaker(true);
            resumeSteps();
            releaseBreaker(false);
            resumeSteps();
        }

        private void resumeSteps() {
            operator.postRequest(path + "/resume", context.client().createBody().put("justification", "fault check"));
            runSteps(stepCount);
        }

        private void releaseBreaker(boolean isWithdrawal) {
            ObjectNode body =
                    context.client().createBody().put("withdraw", isWithdrawal).put("justification", "fault check");
            body.putArray("devices").add(firstBreaker.id());
            operator.postRequest("/v1/switch-releases", body);
        }

        /** Cancels the order while its next step has a permit, which is dispatched just before or just after. */
        private void cancelOrder() {
            Optional<String> permitId = requestStep(stepCount, false);
            boolean isDispatchFirst = context.random().nextBoolean();
            permitId.filter(id -> isDispatchFirst).ifPresent(operator::dispatchPermit);
            operator.deleteResource(path);
            permitId.filter(id -> !isDispatchFirst).ifPresent(operator::dispatchPermit);
            permitId.ifPresent(this::waitForPermit);
            context.client().getResource(path);
        }

        /** Returns whether the first {@code targetCount} steps are complete. It stops at the first refusal. */
        private boolean runSteps(int targetCount) {
            for (int count = 0; count < targetCount; count++) {
                if (requestStep(targetCount, true).filter(this::waitForPermit).isEmpty()) {
                    break;
                }
            }
            return context.client()
                    .getResource(path)
                    .filter(order -> order.path("completedStepCount").asInt() >= targetCount)
                    .isPresent();
        }

        /** Returns the permit for the next step, if that is among the first {@code targetCount}. */
        private Optional<String> requestStep(int targetCount, boolean isDispatched) {
            return context.client()
                    .getResource(path)
                    .filter(order -> order.path("completedStepCount").asInt() < targetCount)
                    .map(order -> order.path("steps")
                            .path(order.path("completedStepCount").asInt()))
                    .filter(JsonNode::isObject)
                    .flatMap(step -> operator.submitCommand(context.client()
                            .createBody()
                            .put("device", step.path("device").asText())
                            .put("action", step.path("action").asText())
                            .put("dispatch", isDispatched)
                            .put("orderId", orderId)))
                    .flatMap(Operator::findPermitId);
        }

        private boolean waitForPermit(String permitId) {
            return waitForResource(
                    "/v1/permits/" + permitId,
                    permit -> !permit.path("state").asText().equals("DISPATCHED"));
        }
    }
}
