package io.interlock.core.decider;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import java.util.concurrent.atomic.AtomicInteger;

/** Checks requests as a leader's workers do, and logs them whenever the test chooses. */
final class ConcurrentLeader {
    private final TestInterlock interlock;
    private final PendingCommands pending;
    private final InterlockState worker;
    private int requestCount;

    ConcurrentLeader(TestInterlock interlock) {
        this.interlock = interlock;
        pending = new PendingCommands(() -> interlock.getState().publishVersion());
        worker = interlock.getState().copy();
    }

    CheckResult checkCommand(String device, Action action, boolean dispatch) {
        return checkRequest(new Request.Command("concurrent" + ++requestCount, device, action, false, null, dispatch));
    }

    CheckResult checkDispatch(String permitId) {
        return checkRequest(new Request.Dispatch("concurrent" + ++requestCount, permitId));
    }

    /** Makes a command pending, as a worker does before a check that may still refuse it. Returns the action that ends that check. */
    Runnable startCheck(String device, Action action, boolean dispatch) {
        long sequence = pending.addCommand(new RequestedCommand(device, action, false, dispatch, null))
                .sequence();
        return () -> pending.removeCommand(sequence);
    }

    /** Returns null if {@code result} must be repeated. */
    Decision logResult(CheckResult result) {
        if (!(result instanceof CheckedRequest checked)) {
            return null;
        }
        try {
            Receipt receipt = interlock.getDecider().decideCheckedRequest(checked);
            return receipt == null ? null : (Decision) receipt.reply();
        } finally {
            dropResult(checked);
        }
    }

    void dropResult(CheckResult result) {
        if (result instanceof CheckedRequest checked) {
            pending.removeCommand(checked.getCheck().sequence());
        }
    }

    /** As {@link #checkRequest}, with a timeout that ends the searches after {@code pollCount} have asked for it. */
    CheckResult checkUntilTimeout(Request request, int pollCount) {
        AtomicInteger count = new AtomicInteger();
        return worker.getTopology()
                .getWorkspace()
                .runInterruptibly(() -> count.incrementAndGet() > pollCount, () -> checkRequest(request));
    }

    CheckResult checkRequest(Request request) {
        worker.moveToVersion(interlock.getState().publishVersion());
        return ConcurrentChecker.checkRequest(worker, new Submission("alice", request), interlock.getNowMs(), pending);
    }
}
