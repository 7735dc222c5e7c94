package io.interlock.systemtests.simulation;

import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridLoading;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.ServiceException;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sends random requests, many of them unsafe, to random replicas, and retries them elsewhere with the same key. Every
 * reply must already be in the committed log, and must then be readable on any replica.
 */
final class SimulatedOperators {
    private static final List<String> DEVICES = SimulatedCluster.MODEL.switches().stream()
            .map(ModelDefinition.Switch::id)
            .filter(id -> !id.endsWith("SPARE") && !id.endsWith("PROBE"))
            .toList();
    private static final int MAX_ATTEMPT_COUNT = 5;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private int requestCount;
    private boolean isStopped;

    SimulatedOperators(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.world.createRandom();
        repeatAction(80, this::submitCommand);
        repeatAction(20_000, this::updateModel);
    }

    void stop() {
        isStopped = true;
    }

    private void submitCommand() {
        String device = pickElement(DEVICES);
        Action action = cluster.field.getDeviceState(device).closed() ? Action.OPEN : Action.CLOSE;
        submitCommand(pickUser(), device, action, null);
    }

    private void submitCommand(String user, String device, Action action, String overrideId) {
        submitRequest(
                user,
                new Request.Command(createRequestId(), device, action, false, overrideId, random.nextBoolean()),
                reply -> {
                    Decision decision = (Decision) reply;
                    if (decision.outcome() == Outcome.PERMITTED) {
                        usePermit(user, decision.permitId());
                    } else if (decision.outcome() == Outcome.REFUSED && overrideId == null) {
                        requestOverride(user, decision);
                    }
                });
    }

    private void usePermit(String user, String permitId) {
        scheduleAction(random.nextInt(30) == 0 ? 40_000 : 300, () -> {
            for (int index = 0; index < 2; index++) {
                Request request = random.nextInt(10) == 0
                        ? new Request.CancelPermit(createRequestId(), permitId)
                        : new Request.Dispatch(createRequestId(), permitId);
                submitRequest(user, request, reply -> {});
            }
        });
    }

    private void requestOverride(String user, Decision refusal) {
        submitRequest(
                user, new Request.RequestOverride(createRequestId(), refusal.decisionId(), "simulation"), reply -> {
                    String overrideId = ((RuleOverride) reply).id();
                    submitRequest(pickUser(), new Request.ApproveOverride(createRequestId(), overrideId), approval -> {
                        submitCommand(user, refusal.device(), refusal.action(), overrideId);
                        scheduleAction(
                                3_000, () -> submitCommand(user, refusal.device(), refusal.action(), overrideId));
                    });
                });
    }

    private void updateModel() {
        ModelDefinition model =
                SimulatedCluster.createNetwork().addNodes("node" + requestCount).buildDefinition();
        submitRequest(
                "alice",
                new Request.ProposeModel(
                        createRequestId(),
                        ModelCodec.encodeModel(
                                cluster.log
                                                        .getState()
                                                        .getModel()
                                                        .getPowerPoints()
                                                        .size()
                                                > 0
                                        ? GridLoading.addToModel(model)
                                        : model),
                        "simulation"),
                reply -> submitRequest(
                        "bob",
                        new Request.ApproveChange(createRequestId(), ((AdminChange) reply).id(), null),
                        approval -> {}));
    }

    void submitRequest(String user, Request request, Consumer<Resource> continuation) {
        CompletableFuture<Resource> firstReply = new CompletableFuture<>();
        Submission submission = new Submission(user, request);
        observeFuture(firstReply, continuation, error -> {});
        sendAttempt(submission, firstReply, 1);
        if (random.nextInt(10) == 0) {
            scheduleAction(10_000, () -> sendAttempt(submission, firstReply, MAX_ATTEMPT_COUNT));
        }
    }

    private void sendAttempt(Submission submission, CompletableFuture<Resource> firstReply, int attemptNumber) {
        SimulatedReplica replica = pickElement(cluster.group.getReplicas());
        replica.getProcess()
                .execute(() -> observeFuture(
                        replica.getService().submitRequest(submission),
                        reply -> {
                            checkReply(submission, reply);
                            firstReply.complete(reply);
                        },
                        firstReply::completeExceptionally));
        if (attemptNumber < MAX_ATTEMPT_COUNT) {
            scheduleAction(25 << (2 * attemptNumber), () -> {
                if (!firstReply.isDone()) {
                    sendAttempt(submission, firstReply, attemptNumber + 1);
                }
            });
        }
    }

    private void checkReply(Submission submission, Resource reply) {
        Receipt logged = cluster.log.findReceipt(submission.request().requestId());
        assertThat(logged).as("the committed entry for the reply %s", reply).isNotNull();
        if (reply instanceof Decision decision) {
            assertThat(decision.markReplayed()).isEqualTo(((Decision) logged.reply()).markReplayed());
            observeFuture(
                    pickElement(cluster.group.getReplicas())
                            .getService()
                            .findDecision(SYSTEM_USER, decision.decisionId()),
                    found -> assertThat(found).as("a linearizable read").contains((Decision) logged.reply()),
                    error -> {});
        } else {
            assertThat(reply).isEqualTo(logged.reply());
        }
    }

    private <T> void observeFuture(
            CompletableFuture<T> future, Consumer<T> onResult, Consumer<RejectedException> onRejection) {
        var unused = future.whenComplete((result, error) -> cluster.log.runCheck(() -> {
            switch (error) {
                case null -> onResult.accept(result);
                case RejectedException rejection -> {
                    // Every id in a request comes from a committed reply.
                    assertThat(rejection.getMessage())
                            .doesNotContain("There is no permit", "There is no decision", "requestId");
                    onRejection.accept(rejection);
                }
                default -> assertThat(error).isInstanceOf(ServiceException.class);
            }
        }));
    }

    void repeatAction(int maxIntervalMs, Runnable action) {
        scheduleAction(maxIntervalMs, () -> {
            action.run();
            repeatAction(maxIntervalMs, action);
        });
    }

    void scheduleAction(int maxDelayMs, Runnable action) {
        cluster.world.schedule(random.nextLong(MILLISECONDS.toNanos(maxDelayMs)), () -> {
            if (!isStopped) {
                action.run();
            }
        });
    }

    String createRequestId() {
        return "request-" + requestCount++;
    }

    private String pickUser() {
        return pickElement(SimulatedReplicaGroup.USERS);
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
