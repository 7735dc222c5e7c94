package io.interlock.benchmarks.state;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.state.InterlockState;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Times both halves of a decision in thread CPU time, on the state of {@link StallTimings}: the check on one of several
 * contexts that take turns, and the state thread's part. Arguments: the station count, then pairs of a context count and a
 * count of unlogged checks. See journal/concurrent-checks.md.
 */
public final class CheckTimings {
    private static final int COMMAND_COUNT = 20_000;

    private final StallTimings fixture;
    private final InProcessLeader leader;
    private long checkNs;
    private long logNs;
    private int repeatedCount;

    private CheckTimings(int stationCount) {
        fixture = new StallTimings(stationCount);
        leader = fixture.leader;
    }

    public static void main(String[] args) {
        CheckTimings timings = new CheckTimings(Integer.parseInt(args[0]));
        for (int index = 1; index < args.length; index += 2) {
            timings.measureCommands(Integer.parseInt(args[index]), Integer.parseInt(args[index + 1]));
        }
    }

    private void measureCommands(int contextCount, int unloggedCount) {
        List<InterlockState> contexts =
                Stream.generate(leader.getState()::copy).limit(contextCount).toList();
        contexts.forEach(StallTimings::completeIndexes);
        PendingCommands pending = new PendingCommands(leader.getState()::publishVersion);
        Queue<CheckResult> results = new ArrayDeque<>();
        checkNs = 0;
        logNs = 0;
        repeatedCount = 0;
        for (int index = 0; index < COMMAND_COUNT; index++) {
            Submission submission = new Submission("first", fixture.createCommand(false));
            InterlockState context = contexts.get(index % contextCount);
            long startNs = getCpuTimeNs();
            context.moveToVersion(leader.getState().publishVersion());
            results.add(ConcurrentChecker.checkRequest(context, submission, 0, pending));
            checkNs += getCpuTimeNs() - startNs;
            if (results.size() > unloggedCount) {
                logResult(results.remove(), pending);
            }
        }
        results.forEach(result -> logResult(result, pending));
        System.out.printf(
                "%d contexts, %d unlogged: check %.0f us, state thread %.0f us, %d of %d repeated%n",
                contextCount,
                unloggedCount,
                checkNs / 1e3 / COMMAND_COUNT,
                logNs / 1e3 / COMMAND_COUNT,
                repeatedCount,
                COMMAND_COUNT);
    }

    private void logResult(CheckResult result, PendingCommands pending) {
        Receipt receipt = null;
        if (result instanceof CheckedRequest checked) {
            long startNs = getCpuTimeNs();
            receipt = leader.getDecider().decideCheckedRequest(checked);
            pending.removeCommand(checked.getCheck().sequence());
            logNs += getCpuTimeNs() - startNs;
        }
        if (receipt == null) {
            repeatedCount++;
        } else if (receipt.reply() instanceof Decision decision && decision.permit() != null) {
            leader.submitRequest(
                    "first", new Request.CancelPermit(null, decision.permit().id()));
        }
    }

    private static long getCpuTimeNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
