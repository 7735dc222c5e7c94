package io.interlock.workload.demo;

import static io.interlock.workload.demo.DemoFailedException.requireOutcome;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The actions of the demo's operators. Each calls the HTTP API, prints the answer, and checks it. */
final class OperatorActions {
    static final String FIRST_OPERATOR = "operator1";
    static final String SECOND_OPERATOR = "operator2";

    private static final int TIMEOUT_SECONDS = 60;
    private static final long POLL_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ClusterFile cluster;
    private final InterlockClient client;
    private final ModelDefinition model;
    private final Narrator narrator;
    private final Map<String, String> stationNames = new HashMap<>();
    private final Map<String, String> deviceNames = new HashMap<>();

    /** A decision and the time that it took. */
    record Answer(Decision decision, String latency) {}

    OperatorActions(ClusterFile cluster, InterlockClient client, ModelDefinition model, Narrator narrator) {
        this.cluster = cluster;
        this.client = client;
        this.model = model;
        this.narrator = narrator;
        model.stations()
                .forEach(station ->
                        stationNames.put(station.id(), Objects.requireNonNullElse(station.name(), station.id())));
        model.switches()
                .forEach(
                        device -> deviceNames.put(device.id(), Objects.requireNonNullElse(device.name(), device.id())));
    }

    static void waitUntil(BooleanSupplier condition, String expectation) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            requireOutcome(System.nanoTime() - deadlineNs < 0, expectation + " within " + TIMEOUT_SECONDS + " s");
            LockSupport.parkNanos(POLL_PERIOD_NS);
        }
    }

    Session getSession(String user) {
        return client.openSession(cluster.getToken(user));
    }

    String getStationName(String stationId) {
        return stationNames.getOrDefault(stationId, stationId);
    }

    /** Returns the first breaker whose id starts with {@code idPrefix} and whose opening has exactly {@code reasons}. */
    String findBreaker(String idPrefix, List<ReasonCode> reasons) {
        return model.switches().stream()
                .filter(device ->
                        device.kind() == SwitchKind.BREAKER && device.id().startsWith(idPrefix))
                .map(ModelDefinition.Switch::id)
                .filter(id -> previewOpening(id).equals(reasons))
                .findFirst()
                .orElseThrow(() -> new DemoFailedException("a breaker " + idPrefix + "* with the reasons " + reasons));
    }

    CompletableFuture<Answer> submitCommand(String user, Action action, String device, @Nullable String overrideId) {
        Request.Command command =
                new Request.Command(UUID.randomUUID().toString(), device, action, false, overrideId, false);
        return measureLatency(System.nanoTime(), getSession(user).submitCommand(command));
    }

    Decision expectRefusal(Action action, String device, ReasonCode expectedReason) {
        return expectRefusal(submitCommand(FIRST_OPERATOR, action, device, null).join(), expectedReason);
    }

    Decision expectRefusal(Answer answer, ReasonCode expectedReason) {
        Decision decision = answer.decision();
        printAnswer(answer);
        narrator.printReasons(decision.reasons(), expectedReason);
        requireOutcome(
                decision.outcome() == Outcome.REFUSED
                        && decision.reasons().stream().anyMatch(reason -> reason.code() == expectedReason),
                "a refusal with " + expectedReason);
        return decision;
    }

    /** Returns the id of the permit. */
    String expectPermit(Answer answer) {
        printAnswer(answer);
        return getPermitId(answer);
    }

    /** Requests and dispatches a permit, and returns its id. */
    String dispatchCommand(Action action, String device, @Nullable String overrideId) {
        Answer request =
                submitCommand(FIRST_OPERATOR, action, device, overrideId).join();
        String permitId = getPermitId(request);
        Answer dispatch = dispatchPermit(FIRST_OPERATOR, permitId);
        requireOutcome(
                dispatch.decision().outcome() == Outcome.DISPATCHED,
                "a dispatch for " + device + ", but got " + getMessages(dispatch));
        printAnswer(new Answer(request.decision(), request.latency() + ", dispatched in " + dispatch.latency()));
        return permitId;
    }

    Answer dispatchPermit(String user, String permitId) {
        return measureLatency(System.nanoTime(), getSession(user).dispatchPermit(permitId))
                .join();
    }

    void waitUntilCompleted(String permitId) {
        waitUntil(
                () -> getSession(FIRST_OPERATOR).getPermit(permitId).join().state() == PermitState.COMPLETED,
                "permit " + permitId + " to complete");
    }

    void operateDevices(Action action, String... devices) {
        for (String device : devices) {
            waitUntilCompleted(dispatchCommand(action, device, null));
        }
    }

    private List<ReasonCode> previewOpening(String device) {
        WhatIfRequest request = new WhatIfRequest(device, Action.OPEN, false, null, false);
        return getSession(FIRST_OPERATOR).previewCommand(request).join().reasons().stream()
                .map(Reason::code)
                .toList();
    }

    void printAnswer(Answer answer) {
        Decision decision = answer.decision();
        String request = "%s %s at %s"
                .formatted(
                        Narrator.formatName(decision.action()),
                        deviceNames.get(decision.device()),
                        getStationName(decision.station()));
        narrator.printAnswer(
                decision.user(),
                request,
                decision.outcome().name(),
                decision.outcome() != Outcome.REFUSED,
                answer.latency());
    }

    private static String getPermitId(Answer answer) {
        Decision decision = answer.decision();
        requireOutcome(
                decision.outcome() == Outcome.PERMITTED,
                "a permit for " + decision.device() + ", but got " + getMessages(answer));
        return Objects.requireNonNull(decision.permitId());
    }

    private static List<String> getMessages(Answer answer) {
        return answer.decision().reasons().stream().map(Reason::message).toList();
    }

    private static CompletableFuture<Answer> measureLatency(long startTimeNs, CompletableFuture<Decision> reply) {
        return reply.thenApply(decision ->
                new Answer(decision, String.format(Locale.ROOT, "%.1f ms", (System.nanoTime() - startTimeNs) / 1e6)));
    }
}
