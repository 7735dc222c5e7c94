package io.interlock.client;

import static io.interlock.client.Caller.encodeQuery;
import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.client.ApiCall.RetryPolicy;
import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.InboxItem;
import io.interlock.core.api.LastKnownState;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.api.User;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.StationColoring;
import io.interlock.protocol.http.StationPower;
import io.vertx.core.http.HttpMethod;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operating API for one user. Commands and dispatches take the caller's {@code requestId}, so that the caller can
 * settle an unknown outcome; the other methods take one from {@link #withRequestIds}, or generate one.
 */
public final class Session {
    private static final long MIN_POLL_DELAY_MS = 2;
    private static final long MAX_POLL_DELAY_MS = 200;

    private final Caller caller;

    Session(Caller caller) {
        this.caller = caller;
    }

    /** Returns a session that takes each generated key from {@code requestIds}, so that a call can be repeated. */
    public Session withRequestIds(Supplier<String> requestIds) {
        return new Session(caller.withRequestIds(requestIds));
    }

    public FieldSupervision getSupervision() {
        return new FieldSupervision(caller);
    }

    public Records getRecords() {
        return new Records(caller);
    }

    public SwitchingOrders getOrders() {
        return new SwitchingOrders(caller);
    }

    public Administration getAdministration() {
        return new Administration(caller);
    }

    public CompletableFuture<Decision> submitCommand(Request.Command command) {
        return caller.postJson("/v1/commands", command, Decision.class);
    }

    /** Requests a permit, without override or synchronization, under a new {@code requestId}. */
    public CompletableFuture<Decision> requestPermit(String device, Action action) {
        return submitCommand(new Request.Command(caller.createRequestId(), device, action, false, null, false));
    }

    /** Omits the ids that the model lacks. */
    public CompletableFuture<List<SearchHit>> nameElements(ElementIds selection) {
        return caller.postQuery("/v1/element-names", selection, SearchHit[].class)
                .thenApply(List::of);
    }

    public CompletableFuture<WhatIfResult> previewCommand(WhatIfRequest request) {
        return caller.postQuery("/v1/what-if", request, WhatIfResult.class);
    }

    public CompletableFuture<Decision> dispatchPermit(Request.Dispatch dispatch) {
        return caller.postJson(getPermitUri(dispatch.permitId()) + "/dispatch", dispatch, Decision.class);
    }

    public CompletableFuture<Decision> dispatchPermit(String permitId) {
        return dispatchPermit(new Request.Dispatch(caller.createRequestId(), permitId));
    }

    public CompletableFuture<Permit> cancelPermit(String permitId) {
        return caller.sendAction(HttpMethod.DELETE, getPermitUri(permitId), Permit.class);
    }

    /** Attests that the drive of an IN_DOUBT permit's device is disabled. The second user's call releases it. */
    public CompletableFuture<Permit> releasePermit(String permitId, String justification) {
        Request request = new Request.ReleasePermit(caller.createRequestId(), permitId, justification, true);
        return caller.postJson(getPermitUri(permitId) + "/release", request, Permit.class);
    }

    /** Returns an outstanding or ended permit. */
    public CompletableFuture<Permit> getPermit(String permitId) {
        return caller.getResource(getPermitUri(permitId), Permit.class);
    }

    /** Polls a dispatched permit until it is COMPLETED, FAILED or IN_DOUBT. */
    public CompletableFuture<Permit> awaitFieldResult(String permitId) {
        return pollWhile(
                () -> getPermit(permitId), permit -> permit.state() == PermitState.DISPATCHED, MIN_POLL_DELAY_MS);
    }

    /** Completes when the override no longer awaits approval: with true if it is approved, and false if it has ended. */
    public CompletableFuture<Boolean> awaitOverrideReview(String overrideId) {
        return pollWhile(
                        () -> listOverrides()
                                .thenApply(overrides -> overrides.stream()
                                        .filter(override -> override.id().equals(overrideId))
                                        .map(RuleOverride::state)
                                        .toList()),
                        states -> states.contains(RuleOverride.State.REQUESTED),
                        MIN_POLL_DELAY_MS)
                .thenApply(states -> states.contains(RuleOverride.State.APPROVED));
    }

    private static <T> CompletableFuture<T> pollWhile(
            Supplier<CompletableFuture<T>> request, Predicate<T> isPending, long delayMs) {
        return CompletableFuture.supplyAsync(
                        () -> request, CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run))
                .thenCompose(Supplier::get)
                .thenCompose(value -> isPending.test(value)
                        ? pollWhile(request, isPending, Math.min(2 * delayMs, MAX_POLL_DELAY_MS))
                        : CompletableFuture.completedFuture(value));
    }

    public CompletableFuture<List<Permit>> listOutstandingPermits() {
        return caller.getList("/v1/permits", Permit[].class);
    }

    public CompletableFuture<RuleOverride> requestOverride(String decisionId, String justification) {
        Request request = new Request.RequestOverride(caller.createRequestId(), decisionId, justification);
        return caller.postJson("/v1/overrides", request, RuleOverride.class);
    }

    /** Withdraws this user's override, or rejects another user's. */
    public CompletableFuture<RuleOverride> cancelOverride(String overrideId, @Nullable String reason) {
        Request request = new Request.CancelOverride(caller.createRequestId(), overrideId, reason);
        return caller.sendJson(
                HttpMethod.DELETE,
                "/v1/overrides/" + encodeSegment(overrideId),
                request,
                RetryPolicy.HEDGED,
                RuleOverride.class);
    }

    /** Returns an open or ended override. */
    public CompletableFuture<RuleOverride> getOverride(String overrideId) {
        return caller.getResource("/v1/overrides/" + encodeSegment(overrideId), RuleOverride.class);
    }

    public CompletableFuture<RuleOverride> approveOverride(String overrideId) {
        return caller.sendAction(
                HttpMethod.POST, "/v1/overrides/" + encodeSegment(overrideId) + "/approve", RuleOverride.class);
    }

    public CompletableFuture<List<RuleOverride>> listOverrides() {
        return caller.getList("/v1/overrides", RuleOverride[].class);
    }

    public CompletableFuture<Decision> getDecision(String decisionId) {
        return caller.getResource("/v1/decisions/" + encodeSegment(decisionId), Decision.class);
    }

    /** Returns one page, newest first. {@code filters} are the query parameters of {@code GET /v1/decisions}. */
    public CompletableFuture<DecisionPage> searchDecisions(Map<String, String> filters) {
        return caller.getResource("/v1/decisions" + encodeQuery(filters), DecisionPage.class);
    }

    /** {@code parameters} are the query parameters of {@code GET /v1/decision-export}. */
    public CompletableFuture<Void> exportDecisions(Map<String, String> parameters, OutputStream output) {
        return caller.downloadTo("/v1/decision-export" + encodeQuery(parameters), output);
    }

    /**
     * Passes events to {@code listener}, on a worker thread, until it returns false. Resumes on another replica.
     *
     * @param query the query parameters of {@code GET /v1/events}
     */
    public CompletableFuture<Void> followEvents(Map<String, String> query, Predicate<ServerEvent> listener) {
        return EventFollower.followEvents(caller, query, listener);
    }

    public CompletableFuture<Tag> addTag(Request.AddTag request) {
        RetryPolicy policy = request.requestId() == null ? RetryPolicy.IF_UNSENT : RetryPolicy.COPIED;
        return caller.sendJson(HttpMethod.POST, "/v1/tags", request, policy, Tag.class);
    }

    public CompletableFuture<Tag> joinTag(String tagId) {
        return caller.sendAction(HttpMethod.POST, "/v1/tags/" + encodeSegment(tagId) + "/join", Tag.class);
    }

    public CompletableFuture<Tag> removeTag(String tagId) {
        return caller.sendAction(HttpMethod.DELETE, "/v1/tags/" + encodeSegment(tagId), Tag.class);
    }

    /**
     * Returns the last committed tags and permits of one replica, even if it has no quorum. They may be outdated. A {@code
     * station} other than null selects its own, and adds the last values of its switches.
     */
    public CompletableFuture<LastKnownState> getLastKnownState(@Nullable String station) {
        return caller.getResource(
                "/v1/last-known-state" + encodeQuery(station == null ? Map.of() : Map.of("station", station)),
                LastKnownState.class);
    }

    public CompletableFuture<List<Tag>> listTags() {
        return caller.getList("/v1/tags", Tag[].class);
    }

    public CompletableFuture<ScheduleReport> checkSchedule(Schedule schedule) {
        return caller.sendJson(
                HttpMethod.POST, "/v1/schedules", schedule, RetryPolicy.AFTER_FAILURE, ScheduleReport.class);
    }

    public CompletableFuture<Plan> createPlan(PlanRequest request) {
        return caller.sendJson(HttpMethod.POST, "/v1/plans", request, RetryPolicy.AFTER_FAILURE, Plan.class);
    }

    public CompletableFuture<SupplyPlan> createSupplyPlan(SupplyRequest request) {
        return caller.sendJson(
                HttpMethod.POST, "/v1/supply-plans", request, RetryPolicy.AFTER_FAILURE, SupplyPlan.class);
    }

    /** Returns the plan that undoes {@code schedule}, as far as it has run. */
    public CompletableFuture<Plan> reverseSchedule(Schedule schedule) {
        return caller.sendJson(HttpMethod.POST, "/v1/reversals", schedule, RetryPolicy.AFTER_FAILURE, Plan.class);
    }

    public CompletableFuture<Remedy> findRemedy(RemedyRequest request) {
        return caller.sendJson(HttpMethod.POST, "/v1/remedies", request, RetryPolicy.AFTER_FAILURE, Remedy.class);
    }

    public CompletableFuture<List<InboxItem>> listInboxItems() {
        return caller.getList("/v1/inbox", InboxItem[].class);
    }

    public CompletableFuture<User> getUser() {
        return caller.getResource("/v1/me", User.class);
    }

    public CompletableFuture<GridOverview> getOverview() {
        return caller.getLargeResource("/v1/stations", GridOverview.class);
    }

    public CompletableFuture<List<StationLink>> listLinks() {
        return caller.getList("/v1/links", StationLink[].class);
    }

    /** Returns the colors, readings and link state of one station. */
    public CompletableFuture<StationColoring> getStationColoring(String station) {
        return caller.getResource("/v1/stations/" + encodeSegment(station) + "/coloring", StationColoring.class);
    }

    public CompletableFuture<StationPower> getStationPower(String station) {
        return caller.getResource("/v1/stations/" + encodeSegment(station) + "/power", StationPower.class);
    }

    public CompletableFuture<List<SearchHit>> searchElements(String text) {
        return caller.getList("/v1/search" + encodeQuery(Map.of("text", text)), SearchHit[].class);
    }

    /** Returns the one element of {@code kind} whose id or name is {@code name}, in any letter case. */
    public CompletableFuture<SearchHit> getElement(SearchHit.Kind kind, String name) {
        return caller.getResource(
                "/v1/element" + encodeQuery(Map.of("kinds", kind.name(), "name", name)), SearchHit.class);
    }

    public CompletableFuture<ModelDefinition> getModel() {
        return caller.getLargeResource("/v1/model", ModelDefinition.class);
    }

    /** Returns the status of any one replica. For a given replica, connect a client to its URL alone. */
    public CompletableFuture<ServiceStatus> getStatus() {
        return caller.getResource("/v1/status", ServiceStatus.class);
    }

    /** Commits an empty log entry, which measures the lower bound of a decision's latency. */
    public CompletableFuture<Acknowledgement> commitNoOperation() {
        return caller.postJson(
                "/v1/no-operation", new Request.NoOperation(caller.createRequestId()), Acknowledgement.class);
    }

    private static String getPermitUri(String permitId) {
        return "/v1/permits/" + encodeSegment(permitId);
    }
}
