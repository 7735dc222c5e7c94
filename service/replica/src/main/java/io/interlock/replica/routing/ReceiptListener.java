package io.interlock.replica.routing;

import io.interlock.core.api.Receipt;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.CommitListener;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.commit.CommittedState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/** Passes the committed receipts for which a call waits to the router, which belongs to {@code stateLoop}. */
public record ReceiptListener(
        CommittedState committed, Executor stateLoop, Executor backgroundExecutor, OperationRouter router)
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

    /** A copy that arrived after its entry is normally left to the leader. Call this when that leader is lost. */
    public void answerHeldCopies() {
        List<ReceiptKey> keys = router.listHeldKeys();
        if (!keys.isEmpty()) {
            backgroundExecutor.execute(() -> keys.stream()
                    .map(committed.getRecords()::findReceipt)
                    .filter(Objects::nonNull)
                    .forEach(receipt -> stateLoop.execute(() -> router.replayReceipt(receipt))));
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {}
}
