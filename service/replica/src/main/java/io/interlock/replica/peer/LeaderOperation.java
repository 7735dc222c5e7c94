package io.interlock.replica.peer;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.state.log.EntryContent;
import org.jspecify.annotations.Nullable;

/** Work that only the leader can do. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = LeaderOperation.Decide.class, name = "decide"),
    @JsonSubTypes.Type(value = LeaderOperation.StoreModelChunk.class, name = "storeModelChunk"),
    @JsonSubTypes.Type(value = LeaderOperation.AddMember.class, name = "addMember"),
    @JsonSubTypes.Type(value = LeaderOperation.RemoveMember.class, name = "removeMember"),
    @JsonSubTypes.Type(value = LeaderOperation.TransferLeadership.class, name = "transferLeadership")
})
public sealed interface LeaderOperation {
    /** Returns whether a second leader may run the operation when the first may have run it already. */
    default boolean isIdempotent() {
        return !(this instanceof Decide decide) || decide.submission().request().requestId() != null;
    }

    /** Excludes a model proposal, which is too large to send twice. */
    default boolean canRunDuringTakeover() {
        return this instanceof Decide decide
                && isIdempotent()
                && !(decide.submission().request() instanceof Request.ProposeModel);
    }

    /** Decides and logs a request. */
    record Decide(Submission submission) implements LeaderOperation {}

    /** Logs a part of a model that an administrator is about to propose. */
    @SinceLevel(EncodedModel.CHUNK_LEVEL)
    record StoreModelChunk(EntryContent.ModelChunk chunk) implements LeaderOperation {}

    /** Adds a member, or changes its address. */
    record AddMember(
            String replicaId,
            String address,

            @SinceLevel(value = 4, omittable = true) @Nullable
            String user) implements LeaderOperation {}

    /** Removes a member. */
    record RemoveMember(
            String replicaId,

            @SinceLevel(value = 4, omittable = true) @Nullable
            String user) implements LeaderOperation {}

    /** Makes {@code targetId} the leader. Without one, it ends the leadership of {@code term}, and a later leader only confirms. */
    record TransferLeadership(
            long term, @SinceLevel(2) @Nullable String targetId) implements LeaderOperation {}
}
