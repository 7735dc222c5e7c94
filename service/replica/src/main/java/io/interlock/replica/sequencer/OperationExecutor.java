package io.interlock.replica.sequencer;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.MembershipChange;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.ServiceException;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.peer.OperationResult;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs on the leader the operations that replicas route to it. */
public final class OperationExecutor {
    private static final int MAX_COMPILING_MODELS = 2;

    /** Each pass proves the permits that were issued during the previous one, and is several times as fast. */
    private static final int PREPARATION_PASS_COUNT = 3;

    private final ReplicaContext context;

    /** The proposals and approvals that wait for the preparation of a model. A client's retries share one. */
    private final Map<EncodedModel, List<Consumer<@Nullable Rejection>>> waitersByModel = new HashMap<>();

    public OperationExecutor(ReplicaContext context) {
        this.context = context;
    }

    public void executeOperation(Sequencer sequencer, OperationRequest request, Consumer<OperationResult> callback) {
        // The sequencer checks the token of a request itself, after its wait in the queue.
        if (!(request.operation() instanceof LeaderOperation.Decide) && !sequencer.isTokenValid(request.tokenHash())) {
            sequencer.runAfterCommit(() -> callback.accept(new OperationResult.Rejected(Rejection.INVALID_TOKEN)));
            return;
        }
        switch (request.operation()) {
            case LeaderOperation.Decide(Submission submission) -> {
                Consumer<OperationResult> traced = context.getTracer().traceAtLeader(submission, callback);
                prepareSubmission(sequencer, submission, rejection -> {
                    if (rejection == null) {
                        sequencer.submitRequest(submission, request.tokenHash(), request.deadlineLogTimeMs(), traced);
                    } else {
                        traced.accept(new OperationResult.Rejected(rejection));
                    }
                });
            }
            case LeaderOperation.StoreModelChunk(EntryContent.ModelChunk chunk) -> {
                sequencer.submitReport(chunk);
                sequencer.runAfterCommit(() -> reportResult(CompletableFuture.completedFuture(null), callback));
            }
            case LeaderOperation.AddMember add ->
                changeMembership(sequencer, add.user(), add.replicaId(), add.address(), callback);
            case LeaderOperation.RemoveMember remove ->
                changeMembership(sequencer, remove.user(), remove.replicaId(), null, callback);
            case LeaderOperation.TransferLeadership transfer -> transferLeadership(transfer, request.term(), callback);
        }
    }

    /**
     * Commits the record of the request first, so that no change lacks one.
     *
     * @param user null below format level 4, which has no such records
     * @param address null for a removal
     */
    private void changeMembership(
            Sequencer sequencer,
            @Nullable String user,
            String replicaId,
            @Nullable String address,
            Consumer<OperationResult> callback) {
        ReplicatedLog log = context.environment().log();
        Supplier<CompletableFuture<Void>> change =
                () -> address == null ? log.removeMember(replicaId) : log.addMember(replicaId, address);
        if (user == null) {
            reportResult(change.get(), callback);
            return;
        }
        sequencer.submitReport(new EntryContent.Membership(new MembershipChange(user, replicaId, address, false)));
        sequencer.runAfterCommit(() -> reportResult(
                change.get(),
                result -> context.getLoop().execute(() -> {
                    if (result instanceof OperationResult.Committed && !sequencer.isClosed()) {
                        sequencer.submitReport(
                                new EntryContent.Membership(new MembershipChange(user, replicaId, address, true)));
                    }
                    callback.accept(result);
                })));
    }

    private void transferLeadership(
            LeaderOperation.TransferLeadership transfer, long term, Consumer<OperationResult> callback) {
        String targetId = transfer.targetId();
        if (targetId == null
                ? transfer.term() != term
                : targetId.equals(context.settings().replicaId())) {
            reportResult(CompletableFuture.completedFuture(null), callback);
            return;
        }
        reportResult(context.environment().log().transferLeadershipTo(targetId), result -> {
            // The router repeats an unanswered call at the next leader, so only the target itself confirms.
            if (targetId == null || !(result instanceof OperationResult.Committed)) {
                callback.accept(result);
            }
        });
    }

    /** Does the slow part of an administrator's model update in the background, then calls {@code waiter} with any error. */
    private void prepareSubmission(Sequencer sequencer, Submission submission, Consumer<@Nullable Rejection> waiter) {
        EncodedModel model = switch (submission.request()) {
            case Request.ProposeModel proposal -> proposal.model();
            case Request.ApproveChange approval ->
                sequencer.getSpeculativeState().findProposedModel(approval.changeId());
            default -> null;
        };
        User user =
                model == null ? null : context.committed().getPublishedUsers().findUser(submission.user());
        if (model == null || user == null || !user.hasRole(Role.ADMINISTRATOR)) {
            waiter.accept(null);
            return;
        }
        boolean isProposal = submission.request() instanceof Request.ProposeModel;
        if (isProposal) {
            // The archive then has the chunks, and no entry that a restore has replaced.
            sequencer.runAfterCommit(() -> context.committed()
                    .execute(() -> context.getLoop().execute(() -> prepareModel(model, true, waiter))));
        } else {
            prepareModel(model, false, waiter);
        }
    }

    private void prepareModel(EncodedModel model, boolean isProposal, Consumer<@Nullable Rejection> waiter) {
        if (isProposal && !waitersByModel.containsKey(model) && waitersByModel.size() >= MAX_COMPILING_MODELS) {
            waiter.accept(
                    new Rejection(Rejection.Kind.CONFLICT, MAX_COMPILING_MODELS + " other models are being validated"));
            return;
        }
        List<Consumer<@Nullable Rejection>> waiters = waitersByModel.computeIfAbsent(model, key -> new ArrayList<>());
        waiters.add(waiter);
        if (waiters.size() > 1) {
            return;
        }
        Consumer<@Nullable Rejection> onEnd = rejection -> context.getLoop().execute(() -> {
            waitersByModel.remove(model);
            waiters.forEach(each -> each.accept(rejection));
        });
        if (isProposal) {
            context.environment().modelExecutor().execute(() -> onEnd.accept(compileModel(model)));
        } else {
            prepareContexts(model, PREPARATION_PASS_COUNT, () -> onEnd.accept(null));
        }
    }

    /** An activation does not depend on its preparation, which fails if the model lacks a dispatched device. */
    private void prepareContexts(EncodedModel model, int passCount, Runnable onEnd) {
        // One for each worker, one for the state thread, and one for the next leader.
        int contextCount = context.environment().workerThreads().size() + 2;
        var unused = CompletableFuture.runAsync(
                        () -> StateQueries.prepareContexts(
                                context.committed().getAppliedVersion(), model, contextCount),
                        context.environment().modelExecutor())
                .whenComplete((ignored, error) -> {
                    if (passCount > 1 && error == null) {
                        prepareContexts(model, passCount - 1, onEnd);
                    } else {
                        onEnd.run();
                    }
                });
    }

    private @Nullable Rejection compileModel(EncodedModel model) {
        try {
            context.committed().getArchiveWriter().writeBacklog();
            // A cached model needs no chunk here, but every other replica does.
            context.environment().archive().getModelStore().requireChunks(model);
            context.committed()
                    .getModels()
                    .prepareUpdate(model, context.committed().getSummary().modelHash());
            return null;
        } catch (InvalidInputException e) {
            return new Rejection(Rejection.Kind.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private void reportResult(CompletableFuture<Void> operation, Consumer<OperationResult> callback) {
        var unused = operation.whenComplete((ignored, error) -> callback.accept(
                error == null
                        ? new OperationResult.Committed(new Acknowledgement(
                                context.committed().getSummary().version()))
                        : convertError(error)));
    }

    private static OperationResult convertError(Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return convertError(error.getCause());
        }
        String message = String.valueOf(error.getMessage());
        return error instanceof ReplicationException failure
                        && failure.getKind() == ReplicationException.Kind.INVALID_REQUEST
                ? new OperationResult.Rejected(new Rejection(Rejection.Kind.INVALID, message))
                : new OperationResult.Failed(ServiceException.Kind.UNAVAILABLE, message);
    }
}
