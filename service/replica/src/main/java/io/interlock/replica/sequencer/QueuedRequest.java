package io.interlock.replica.sequencer;

import io.interlock.core.api.Submission;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.peer.OperationResult;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that the leader has accepted and not decided. */
record QueuedRequest(
        Submission submission,
        @Nullable String tokenHash,
        RequestPriority priority,
        long arrivalLogTimeMs,
        long deadlineLogTimeMs,
        Consumer<OperationResult> callback) {}
