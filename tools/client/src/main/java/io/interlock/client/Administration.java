package io.interlock.client;

import static io.interlock.client.Caller.encodeQuery;
import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.client.ApiCall.RetryPolicy;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.ChangePage;
import io.interlock.core.api.ChangeReview;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SensorOutage;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.Gzip;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.MemberAddress;
import io.vertx.core.http.HttpMethod;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The API for users, tokens, rule modes, models and the cluster, for one user. */
public final class Administration {
    private final Caller caller;

    Administration(Caller caller) {
        this.caller = caller;
    }

    public CompletableFuture<AdminChange> proposeChange(AdminAction action, String justification) {
        return caller.postJson(
                "/v1/changes",
                new Request.ProposeChange(caller.createRequestId(), action, justification),
                AdminChange.class);
    }

    /** Compresses and uploads the content of a model file. The model becomes active when a second administrator approves. */
    public CompletableFuture<AdminChange> proposeModel(byte[] modelJson, String justification) {
        String uri = "/v1/model"
                + encodeQuery(Map.of("requestId", caller.createRequestId(), "justification", justification));
        return caller.sendBytes(
                HttpMethod.POST,
                uri,
                ApiHeaders.GZIP,
                Gzip.compress(modelJson),
                RetryPolicy.AFTER_FAILURE,
                AdminChange.class);
    }

    public CompletableFuture<ModelDefinition> getProposedModel(String changeId) {
        return caller.getLargeResource("/v1/changes/" + encodeSegment(changeId) + "/model", ModelDefinition.class);
    }

    public CompletableFuture<ChangeReview> reviewChange(String changeId) {
        return caller.getLargeResource("/v1/changes/" + encodeSegment(changeId) + "/review", ChangeReview.class);
    }

    /** {@code tokenShareHash} is required to approve an {@link AdminAction.IssueToken}, and ignored otherwise. */
    public CompletableFuture<AdminChange> approveChange(String changeId, @Nullable String tokenShareHash) {
        Request request = new Request.ApproveChange(caller.createRequestId(), changeId, tokenShareHash);
        return caller.postJson("/v1/changes/" + encodeSegment(changeId) + "/approve", request, AdminChange.class);
    }

    public CompletableFuture<AdminChange> rejectChange(String changeId) {
        return caller.sendAction(HttpMethod.DELETE, "/v1/changes/" + encodeSegment(changeId), AdminChange.class);
    }

    public CompletableFuture<List<AdminChange>> listProposedChanges() {
        return caller.getList("/v1/changes", AdminChange[].class);
    }

    /** {@code cursor} is null, or the {@code nextCursor} of the previous page. */
    public CompletableFuture<ChangePage> listEndedChanges(@Nullable String cursor) {
        return caller.getResource(
                "/v1/change-history" + encodeQuery(cursor == null ? Map.of() : Map.of("cursor", cursor)),
                ChangePage.class);
    }

    public CompletableFuture<List<User>> listUsers() {
        return caller.getList("/v1/users", User[].class);
    }

    /** Registers {@code secret} as another token of this user. Only its hash is sent. */
    public CompletableFuture<Token> issueOwnToken(String label, String secret) {
        return caller.postJson(
                "/v1/tokens",
                new Request.IssueOwnToken(caller.createRequestId(), label, Tokens.hashToken(secret)),
                Token.class);
    }

    public CompletableFuture<Token> revokeToken(String tokenId) {
        return caller.sendAction(HttpMethod.DELETE, "/v1/tokens/" + encodeSegment(tokenId), Token.class);
    }

    /** Returns all tokens for an administrator, and the user's own otherwise. */
    public CompletableFuture<List<Token>> listTokens() {
        return caller.getList("/v1/tokens", Token[].class);
    }

    public CompletableFuture<RuleModes> getRuleModes() {
        return caller.getResource("/v1/rules", RuleModes.class);
    }

    public CompletableFuture<List<SensorOutage>> listSensorOutages() {
        return caller.getList("/v1/sensor-outages", SensorOutage[].class);
    }

    public CompletableFuture<ServiceStatus> addMember(String replicaId, String address) {
        MemberAddress member = new MemberAddress(replicaId, address);
        return caller.sendJson(
                HttpMethod.PUT, getMemberUri(replicaId), member, RetryPolicy.AFTER_FAILURE, ServiceStatus.class);
    }

    public CompletableFuture<ServiceStatus> removeMember(String replicaId) {
        return caller.sendJson(
                HttpMethod.DELETE, getMemberUri(replicaId), Map.of(), RetryPolicy.AFTER_FAILURE, ServiceStatus.class);
    }

    public CompletableFuture<ServiceStatus> transferLeadership() {
        return caller.sendJson(
                HttpMethod.POST,
                "/v1/cluster/leadership-transfer",
                Map.of(),
                RetryPolicy.IF_UNSENT,
                ServiceStatus.class);
    }

    /** Makes {@code replicaId} the leader. Succeeds at once if it leads already. */
    public CompletableFuture<ServiceStatus> transferLeadership(String replicaId) {
        return caller.sendJson(
                HttpMethod.POST,
                "/v1/cluster/leadership-transfer?target=" + encodeSegment(replicaId),
                Map.of(),
                RetryPolicy.AFTER_FAILURE,
                ServiceStatus.class);
    }

    /** Writes a ZIP archive of one replica's state and decision archive to {@code output}. */
    public CompletableFuture<Void> downloadBackup(OutputStream output) {
        return caller.downloadTo("/v1/backup", output);
    }

    private static String getMemberUri(String replicaId) {
        return "/v1/cluster/members/" + encodeSegment(replicaId);
    }

    public CompletableFuture<GridSettings> getSettings() {
        return caller.getResource("/v1/settings", GridSettings.class);
    }
}
