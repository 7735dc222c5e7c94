package io.interlock.replica.routing;

import io.interlock.core.api.Receipt;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.CommitListener;
import io.interlock.replica.commit.CommittedState;
import java.util.concurrent.Executor;

/** Passes the committed receipts for which a call waits from the thread of the committed state to the router. */
public record ReceiptListener(CommittedState committed, Executor stateLoop, OperationRouter router)
        implements CommitListener {
    @Override
    public void onCommit(long networkVersion, Effects effects) {
        Receipt receipt = effects.receipt();
        if (receipt != null && router.hasCallFor(receipt.submission())) {
            InterlockState state = committed.getState();
            CommittedReceipt answer =
                    new CommittedReceipt(receipt, state.getTerm(), networkVersion, state.getLogTimeMs());
            stateLoop.execute(() -> router.answerCalls(answer));
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {}
}
