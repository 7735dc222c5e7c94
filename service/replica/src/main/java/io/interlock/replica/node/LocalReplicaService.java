package io.interlock.replica.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.Archive;
import io.interlock.archive.ModelStore;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Role;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.UserDirectory;
import io.interlock.protocol.http.LogTime;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.Backup;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.RequestCredential;
import io.interlock.replica.ServiceException;
import io.interlock.replica.admission.AdmissionLimiter;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.commit.ModelUploader;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;
import io.interlock.replica.monitoring.StatusTracker;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.reads.QueryRunner;
import io.interlock.replica.routing.OperationRouter;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.replication.ReplicationStatus;
import io.micrometer.core.instrument.Gauge;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits calls from any thread and hands them to the state loop. */
final class LocalReplicaService implements ReplicaService {
    /** Applies to operations that may compile or activate a model, or change the membership. */
    private static final long ADMINISTRATION_TIMEOUT_MS = 30_000;

    /** The name under which limits count the lookups of unknown credentials. It is no valid user name. */
    private static final String UNKNOWN_USER = " ";

    private final ReplicaContext context;
    private final OperationRouter router;
    private final StatusTracker statusTracker;
    private final AdmissionLimiter limiter;
    private final UploadQuota uploadQuota;
    private final QueryRunner queries;
    private final ReplyBatcher replies;
    private final RequestCredential credential;

    LocalReplicaService(ReplicaContext context, OperationRouter router, StatusTracker statusTracker) {
        this.context = context;
        this.router = router;
        this.statusTracker = statusTracker;
        credential = RequestCredential.INTERNAL;
        limiter = new AdmissionLimiter(context.settings().maxPendingRequestsPerUser());
        uploadQuota = new UploadQuota();
        queries = new QueryRunner(context, statusTracker);
        replies = new ReplyBatcher(context.getLoop(), context.environment().encoderExecutor());
        Gauge.builder("interlock.pending.requests", limiter::getPendingCount)
                .description("Requests that this replica has admitted and not answered")
                .register(context.environment().meterRegistry());
    }

    private LocalReplicaService(LocalReplicaService base, RequestCredential credential) {
        context = base.context;
        router = base.router;
        statusTracker = base.statusTracker;
        limiter = base.limiter;
        uploadQuota = base.uploadQuota;
        queries = base.queries;
        replies = base.replies;
        this.credential = credential;
    }

    @Override
    public ReplicaService withCredential(RequestCredential newCredential) {
        return new LocalReplicaService(this, newCredential);
    }

    @Override
    public CompletableFuture<Optional<User>> authenticateToken(String token) {
        String tokenHash = Tokens.hashToken(token);
        return findEnabledUser(users -> Optional.ofNullable(users.findUserByTokenHash(tokenHash)));
    }

    @Override
    public CompletableFuture<Optional<User>> findUserIgnoringCase(String name) {
        return findEnabledUser(users -> Optional.ofNullable(users.findUser(name))
                .or(() -> users.getUsers().stream()
                        .filter(user -> user.name().equalsIgnoreCase(name))
                        .findFirst()));
    }

    @Override
    public CompletableFuture<Resource> submitRequest(Submission submission) {
        if (submission.request() instanceof Request.ProposeModel proposal
                && needsUpload(submission, proposal.model())) {
            return proposeInChunks(submission.user(), proposal);
        }
        return admitSubmission(submission, false);
    }

    private CompletableFuture<Resource> proposeInChunks(String user, Request.ProposeModel proposal) {
        AtomicInteger chunkCount = new AtomicInteger();
        return ModelUploader.uploadModel(context, proposal.model(), chunk -> {
                    uploadQuota.acquireChunk(user, context.getLoop().getMonotonicTimeNs());
                    chunkCount.incrementAndGet();
                    return admitOperation(
                            user,
                            /* isUrgent= */ false,
                            /* isCopy= */ false,
                            new LeaderOperation.StoreModelChunk(chunk),
                            ADMINISTRATION_TIMEOUT_MS);
                })
                .thenComposeAsync(
                        reference -> submitRequest(new Submission(
                                user,
                                new Request.ProposeModel(proposal.requestId(), reference, proposal.justification()))),
                        context.environment().backgroundExecutor())
                .thenApply(reply -> {
                    uploadQuota.releaseChunks(user, chunkCount.get());
                    return reply;
                });
    }

    /** A retry of a proposal from before {@link EncodedModel#CHUNK_LEVEL} stays inline, so that it equals its receipt. */
    private boolean needsUpload(Submission submission, EncodedModel model) {
        User user = context.committed().getPublishedUsers().findUser(submission.user());
        if (!ModelStore.needsChunks(model, context.committed().getPublishedFormatLevel())
                || user == null
                || !user.hasRole(Role.ADMINISTRATOR)) {
            return false;
        }
        ReceiptKey key = ReceiptKey.of(submission);
        Receipt original = key == null ? null : context.committed().getRecords().findReceipt(key);
        return original == null || !original.submission().equals(submission);
    }

    @Override
    public CompletableFuture<Resource> submitCopy(Submission submission) {
        // All attempts of a proposal must have the same form, inline or as a reference.
        return submission.request() instanceof Request.ProposeModel
                ? submitRequest(submission)
                : admitSubmission(submission, true);
    }

    private CompletableFuture<Resource> admitSubmission(Submission submission, boolean isCopy) {
        Request request = submission.request();
        GridModel model = context.committed().getPublishedModel();
        boolean isUrgent = model != null && RequestPriority.of(request, model).isUrgent();
        long timeoutMs = request instanceof Request.ProposeModel || request instanceof Request.ApproveChange
                ? ADMINISTRATION_TIMEOUT_MS
                : context.settings().requestTimeoutMs();
        prefetchReceipt(submission);
        return admitOperation(submission.user(), isUrgent, isCopy, new LeaderOperation.Decide(submission), timeoutMs);
    }

    @Override
    public <T> CompletableFuture<T> queryState(
            String user, Consistency consistency, Function<InterlockState, T> query) {
        return queries.queryState(user, consistency, query);
    }

    @Override
    public <T> CompletableFuture<T> queryVersion(
            String user, QueryClass queryClass, Function<InterlockState, T> query) {
        return queries.queryVersion(user, queryClass, query);
    }

    @Override
    public <T> CompletableFuture<T> queryLastKnownVersion(String user, Function<InterlockState, T> query) {
        return queries.queryLastKnownVersion(user, query);
    }

    @Override
    public <T> CompletableFuture<T> queryArchive(String user, Function<Archive, T> query) {
        return queries.queryArchive(user, query);
    }

    @Override
    public <T> CompletableFuture<T> queryHistory(String user, Function<StateReplayer, T> query) {
        return queries.queryHistory(user, query);
    }

    @Override
    public CompletableFuture<Optional<Decision>> findDecision(String user, String decisionId) {
        return queryArchive(user, archive -> Optional.ofNullable(archive.findDecision(decisionId)));
    }

    @Override
    public CompletableFuture<Optional<Permit>> findPermit(String user, String permitId) {
        // Clients poll outstanding permits, and an archive query would write the backlog each time.
        return queryState(
                        user,
                        Consistency.LINEARIZABLE,
                        state -> Optional.ofNullable(state.findOutstandingPermit(permitId)))
                .thenCompose(outstanding -> outstanding.isPresent()
                        ? CompletableFuture.completedFuture(outstanding)
                        : queryArchive(
                                user, archive -> Optional.ofNullable(archive.findResource(Permit.class, permitId))));
    }

    @Override
    public RequestTracer getTracer() {
        return context.getTracer();
    }

    @Override
    public LogTime getCommittedLogTime() {
        StateSummary summary = context.committed().getSummary();
        return !statusTracker.hasRecentState()
                ? LogTime.UNKNOWN
                : new LogTime(summary.incarnation(), summary.logTimeMs());
    }

    @Override
    public ReplicaStatus getStatus() {
        return statusTracker.getStatus();
    }

    @Override
    public CompletableFuture<Void> addMember(String user, String replicaId, String address) {
        return changeMembership(new LeaderOperation.AddMember(replicaId, address, user));
    }

    @Override
    public CompletableFuture<Void> removeMember(String user, String replicaId) {
        return changeMembership(new LeaderOperation.RemoveMember(replicaId, user));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String targetId) {
        return runClusterOperation(
                new LeaderOperation.TransferLeadership(getStatus().term(), targetId));
    }

    @Override
    public CompletableFuture<Backup> createBackup() {
        return queries.createBackup();
    }

    private CompletableFuture<Void> changeMembership(LeaderOperation operation) {
        return runClusterOperation(
                FormatConverter.convertToLevel(operation, context.committed().getPublishedFormatLevel()));
    }

    private CompletableFuture<Void> runClusterOperation(LeaderOperation operation) {
        return admitOperation(
                        SYSTEM_USER, /* isUrgent= */ true, /* isCopy= */ false, operation, ADMINISTRATION_TIMEOUT_MS)
                .thenAccept(reply -> {});
    }

    private CompletableFuture<Resource> admitOperation(
            String user, boolean isUrgent, boolean isCopy, LeaderOperation operation, long timeoutMs) {
        // Below format level 4 a remote leader gets no token, so the local state must not miss an old revocation.
        if (!statusTracker.hasRecentState()) {
            return CompletableFuture.failedFuture(ServiceException.createNoQuorum());
        }
        try {
            // An older leader would drop the operation without an answer.
            FormatConverter.requireLevel(operation, context.committed().getPublishedFormatLevel());
        } catch (FormatLevelException e) {
            return CompletableFuture.failedFuture(RejectedException.createUpgradePending(e));
        }
        if (!(isCopy ? limiter.tryAcquireCopy(user) : limiter.tryAcquire(user, isUrgent))) {
            context.metrics().shedRequests().increment(isCopy ? 0 : 1);
            return CompletableFuture.failedFuture(
                    ServiceException.createOverloaded("Too many requests of this user are pending"));
        }
        CompletableFuture<Resource> reply = new CompletableFuture<>();
        long nowNs = context.getLoop().getMonotonicTimeNs();
        enterPhase(operation, RequestPhase.QUEUED);
        context.getLoop().execute(() -> {
            enterPhase(operation, RequestPhase.ROUTING);
            RuntimeException deadlineError = findDeadlineError(operation);
            if (deadlineError != null) {
                replies.deliverReply(() -> {
                    limiter.release(user);
                    reply.completeExceptionally(deadlineError);
                });
                return;
            }
            router.routeOperation(
                    operation,
                    isCopy,
                    credential,
                    nowNs + MILLISECONDS.toNanos(Math.min(timeoutMs, credential.validityMs())),
                    nowNs + MILLISECONDS.toNanos(timeoutMs),
                    result -> {
                        enterPhase(operation, RequestPhase.REPLYING);
                        replies.deliverReply(() -> {
                            limiter.release(user);
                            result.completeFuture(reply);
                        });
                    });
        });
        return reply;
    }

    private @Nullable RuntimeException findDeadlineError(LeaderOperation operation) {
        LogTime deadline = credential.deadline();
        return deadline != null && operation instanceof LeaderOperation.Decide(Submission submission)
                ? DeadlineCheck.findError(context.committed(), submission, deadline)
                : null;
    }

    private void enterPhase(LeaderOperation operation, RequestPhase phase) {
        if (operation instanceof LeaderOperation.Decide(Submission submission)) {
            context.getTracer().enterPhase(submission, phase);
        }
    }

    /** Moves the archive lookup of a new {@code requestId} from the leader's state thread to the caller's. */
    private void prefetchReceipt(Submission submission) {
        String requestId = submission.request().requestId();
        if (requestId != null && context.environment().log().getStatus().role() == ReplicationStatus.Role.LEADER) {
            context.environment().archive().prefetchReceipt(submission.user(), requestId);
        }
    }

    /** A user is reported as unknown only after a linearizable read, because it may have just been created. */
    private CompletableFuture<Optional<User>> findEnabledUser(Function<UserDirectory, Optional<User>> lookup) {
        if (context.committed().getPublishedModel() == null) {
            // Without a state no user can read the status, so this error carries its detail, as the readiness probe
            // does.
            return CompletableFuture.failedFuture(ServiceException.createUnavailable(
                    "This replica is not ready: " + getStatus().detail()));
        }
        Function<UserDirectory, Optional<User>> enabledLookup =
                lookup.andThen(user -> user.filter(found -> !found.disabled()));
        Optional<User> user = enabledLookup.apply(context.committed().getPublishedUsers());
        return user.isPresent()
                ? CompletableFuture.completedFuture(user)
                : queries.queryState(
                        UNKNOWN_USER, Consistency.LINEARIZABLE, state -> enabledLookup.apply(state.getUserDirectory()));
    }
}
