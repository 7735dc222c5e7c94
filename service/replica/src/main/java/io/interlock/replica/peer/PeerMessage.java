package io.interlock.replica.peer;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from one replica to another. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = PeerMessage.OperationRequest.class, name = "operationRequest"),
    @JsonSubTypes.Type(value = PeerMessage.EarlyRequest.class, name = "earlyRequest"),
    @JsonSubTypes.Type(value = PeerMessage.OperationReceived.class, name = "operationReceived"),
    @JsonSubTypes.Type(value = PeerMessage.OperationResponse.class, name = "operationResponse"),
    @JsonSubTypes.Type(value = PeerMessage.ClockRequest.class, name = "clockRequest"),
    @JsonSubTypes.Type(value = PeerMessage.BoundRequest.class, name = "boundRequest"),
    @JsonSubTypes.Type(value = PeerMessage.ClockResponse.class, name = "clockResponse"),
    @JsonSubTypes.Type(value = PeerMessage.GatewayContact.class, name = "gatewayContact"),
    @JsonSubTypes.Type(value = PeerMessage.DiskReport.class, name = "diskReport"),
    @JsonSubTypes.Type(value = PeerMessage.ArchiveRequest.class, name = "archiveRequest"),
    @JsonSubTypes.Type(value = PeerMessage.ArchiveResponse.class, name = "archiveResponse")
})
public sealed interface PeerMessage {
    /**
     * Asks the leader of {@code term} to run {@code operation}. Any other receiver drops it.
     *
     * @param deadlineLogTimeMs the log time after which the operation must not start, however long it was in transit
     * @param tokenHash the hash of the token that must still be valid when the operation starts, if any
     */
    record OperationRequest(
            long callId,
            long term,
            long deadlineLogTimeMs,
            LeaderOperation operation,

            @SinceLevel(value = 4, omittable = true) @Nullable
            String tokenHash)
            implements PeerMessage {}

    /**
     * Offers {@code request} to a new leader whose log time the sender does not know yet. The receiver may drop it,
     * because the sender repeats an unanswered call as an {@link OperationRequest} once it knows that time.
     *
     * @param clockTerm the earlier term to whose log time the deadline of {@code request} refers
     */
    record EarlyRequest(OperationRequest request, long clockTerm) implements PeerMessage {}

    /** Reports that a call reached the leader of {@code term} at {@code networkVersion}, so a later answer is no replay. */
    @SinceLevel(5)
    record OperationReceived(long callId, long term, long networkVersion) implements PeerMessage {}

    /** Answers an {@link OperationRequest}. */
    record OperationResponse(long callId, OperationResult result) implements PeerMessage {}

    /** Asks the leader for its log time. {@code sentNs} is on the clock of the process that drew {@code processId}. */
    record ClockRequest(long processId, long sentNs) implements PeerMessage {}

    /** Asks any replica for its upper bound on the log time of {@code term}. One that has none does not answer. */
    record BoundRequest(ClockRequest request, long term) implements PeerMessage {}

    /** Reports the log time of {@code term}, or an upper bound on it, at an instant after {@code request} arrived. */
    record ClockResponse(ClockRequest request, long term, long logTimeMs) implements PeerMessage {}

    /** Tells the leader that a gateway reaches the sender, in case none reaches the leader. */
    record GatewayContact() implements PeerMessage {}

    /** Tells the leader whether the disk of a log-only voter is almost full. */
    @SinceLevel(5)
    record DiskReport(boolean isLow) implements PeerMessage {}

    /** Asks for the archive entries that follow {@code afterVersion}, up to {@code lastVersion}. */
    record ArchiveRequest(long afterVersion, long lastVersion) implements PeerMessage {}

    /** Carries the first encoded archive entries after {@code afterVersion}. */
    record ArchiveResponse(long afterVersion, List<byte[]> entries) implements PeerMessage {}
}
