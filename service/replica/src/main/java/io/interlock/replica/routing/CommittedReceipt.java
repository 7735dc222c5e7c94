package io.interlock.replica.routing;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedRequest;
import io.interlock.replica.peer.OperationResult;

/** A receipt, with the term, version and log time of its committed entry. */
record CommittedReceipt(Receipt receipt, long term, long networkVersion, long logTimeMs) {
    OperationResult toResult(boolean isReplayed) {
        return switch (receipt.reply()) {
            case RejectedRequest rejected -> new OperationResult.Rejected(rejected.rejection());
            case Decision decision when isReplayed -> new OperationResult.Committed(decision.markReplayed());
            default -> new OperationResult.Committed(receipt.reply());
        };
    }
}
