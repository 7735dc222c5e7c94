package io.interlock.replica.peer;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RejectedRequest;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Resource;
import io.interlock.replica.ServiceException;
import java.util.concurrent.CompletableFuture;

/** The leader's answer to a {@link LeaderOperation}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = OperationResult.Committed.class, name = "committed"),
    @JsonSubTypes.Type(value = OperationResult.Rejected.class, name = "rejected"),
    @JsonSubTypes.Type(value = OperationResult.Failed.class, name = "failed")
})
public sealed interface OperationResult {
    static OperationResult fromReceipt(Receipt receipt, boolean isReplayed) {
        return switch (receipt.reply()) {
            case RejectedRequest rejected -> new Rejected(rejected.rejection());
            case Decision decision when isReplayed -> new Committed(decision.markReplayed());
            default -> new Committed(receipt.reply());
        };
    }

    default void completeFuture(CompletableFuture<Resource> future) {
        switch (this) {
            case Committed committed -> future.complete(committed.reply());
            case Rejected(Rejection rejection) ->
                future.completeExceptionally(new RejectedException(rejection.kind(), rejection.message()));
            case Failed failed -> future.completeExceptionally(new ServiceException(failed.kind(), failed.message()));
        }
    }

    /** The operation is in the committed log. */
    record Committed(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
            Resource reply) implements OperationResult {}

    /** The operation is wrong and had no effect. */
    record Rejected(Rejection rejection) implements OperationResult {}

    /** The operation may be retried. */
    record Failed(ServiceException.Kind kind, String message) implements OperationResult {}
}
