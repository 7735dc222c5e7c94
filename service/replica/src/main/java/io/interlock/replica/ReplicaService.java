package io.interlock.replica;

import io.interlock.archive.Archive;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.LogTime;
import io.interlock.replica.tracing.RequestTracer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one replica. Every method is thread-safe and returns without blocking.
 *
 * <p>A future fails with {@link RejectedException} if the request is wrong, and with {@link ServiceException} on
 * overload or at the request timeout. It completes on one of the replica's threads, so a caller must move to its own
 * thread before it does further work.
 */
public interface ReplicaService {
    /** The name under which limits count the replica's own work. No user has an empty name. */
    String SYSTEM_USER = "";

    /** How current a read must be. */
    enum Consistency {
        /** Includes every entry that was committed before the call. Costs one round trip to a majority. */
        LINEARIZABLE,
        /** Local, and at most a second old. Fails at once without {@link ReplicaStatus#hasQuorum}. */
        RECENT,
        /** Local, of any age. It is only for display, together with {@link ReplicaStatus#stateAgeMs}. */
        LAST_KNOWN
    }

    /** Returns the enabled user who owns {@code token}. For a known token, the future is already complete. */
    CompletableFuture<Optional<User>> authenticateToken(String token);

    /** Returns the enabled user called {@code name}. For a known user, the future is already complete. */
    CompletableFuture<Optional<User>> findUserIgnoringCase(String name);

    /** Returns a view of this service whose requests and cluster operations run only while {@code credential} is valid. */
    ReplicaService withCredential(RequestCredential credential);

    /** Has the leader decide {@code submission}, and returns the reply once it is committed. It may read one key from disk. */
    CompletableFuture<Resource> submitRequest(Submission submission);

    /**
     * As {@link #submitRequest}, for a request that its client has also sent to the leader. It never adds to the load of
     * another replica: it is shed unless this one leads, or soon commits the answer or becomes the leader.
     */
    CompletableFuture<Resource> submitCopy(Submission submission);

    /**
     * Runs {@code query} on the state thread, where it delays decisions: it must take constant time, and must
     * not retain the state.
     */
    <T> CompletableFuture<T> queryState(String user, Consistency consistency, Function<InterlockState, T> query);

    /**
     * Runs {@code query} on a worker thread, on a committed version, for colorings, schedules and plans. Later queries reuse
     * the argument and its indexes, so {@code query} must not retain it. Linearizable.
     */
    <T> CompletableFuture<T> queryVersion(String user, QueryClass queryClass, Function<InterlockState, T> query);

    /** As {@link #queryVersion} for an interactive query, but {@link Consistency#LAST_KNOWN}. */
    <T> CompletableFuture<T> queryLastKnownVersion(String user, Function<InterlockState, T> query);

    /** Runs {@code query} on a worker thread, once the archive has every entry committed before the call. */
    <T> CompletableFuture<T> queryArchive(String user, Function<Archive, T> query);

    /** Runs {@code query} on a worker thread, once the history has every entry committed before the call. */
    <T> CompletableFuture<T> queryHistory(String user, Function<StateReplayer, T> query);

    /** Returns a logged decision. Linearizable. */
    CompletableFuture<Optional<Decision>> findDecision(String user, String decisionId);

    /** Returns an outstanding or ended permit. Linearizable. */
    CompletableFuture<Optional<Permit>> findPermit(String user, String permitId);

    ReplicaStatus getStatus();

    /** Returns the time of the newest committed entry that this replica knows, or UNKNOWN without a quorum. */
    LogTime getCommittedLogTime();

    RequestTracer getTracer();

    /** Adds the replica that listens at {@code address}, or changes its address. The journal names {@code user}. The caller checks authorization. */
    CompletableFuture<Void> addMember(String user, String replicaId, String address);

    /** Removes a member other than the leader. The caller checks authorization. */
    CompletableFuture<Void> removeMember(String user, String replicaId);

    /** Moves the leadership to {@code targetId}, or to any ready voter if it is null. The caller checks authorization. */
    CompletableFuture<Void> transferLeadership(@Nullable String targetId);

    /** Captures the state and the archive, with every entry committed before the call. */
    CompletableFuture<Backup> createBackup();
}
