package io.interlock.benchmarks.state;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.audit.HistoryReplayer;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.decider.LoggedDecision;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Repeats one role's work on the history that {@code interlock bench --directory} leaves in a replica, in thread CPU time.
 * Arguments: the replica's data directory, the {@link Role}, the number of contexts that take turns, and the numbers of the
 * first timed and the last decision. See journal/replica-cpu-time.md.
 */
public final class HistoryTimings implements HistoryReplayer.Visitor {
    /** Those of 100 ms in the large restoration. */
    private static final int DECISIONS_PER_REFRESH = 90;

    private static final int WARM_UP_DECISION_COUNT = 3_000;

    private final Role role;
    private final int contextCount;
    private final int firstTimedDecision;
    private final int lastDecision;
    private final List<InterlockState> contexts = new ArrayList<>();
    private final RecentEntries recentEntries = new RecentEntries();
    private final Map<String, LongList> samplesNsByLabel = new TreeMap<>();
    private @Nullable StateVersion predecessor;
    private int decisionCount;
    private long startNs;

    private enum Role {
        /** Only applies the entries. */
        WRITER,
        /** Checks each command on the version of its decision, beside the pending commands that its entry lists. */
        LEADER,
        FOLLOWER,
        /** Verifies on the first context, and refreshes the others in turn, as a follower does for a takeover. */
        STANDBY
    }

    private HistoryTimings(String[] args) {
        role = Role.valueOf(args[1]);
        contextCount = Integer.parseInt(args[2]);
        firstTimedDecision = Integer.parseInt(args[3]);
        lastDecision = Integer.parseInt(args[4]);
    }

    public static void main(String[] args) {
        HistoryTimings timings = new HistoryTimings(args);
        try (Archive archive = new Archive(RocksDbStore.openReadOnly(Path.of(args[0], Archive.DIRECTORY_NAME)));
                History history = new History(
                        RocksDbStore.openReadOnly(Path.of(args[0], History.DIRECTORY_NAME)),
                        Duration.ofMillis(Long.MAX_VALUE),
                        Long.MAX_VALUE)) {
            HistoryReplayer.replayHistory(archive, history, 0, timings);
        }
        timings.samplesNsByLabel.forEach(HistoryTimings::printSamples);
    }

    @Override
    public boolean visitEntry(InterlockState state, LogEntry entry) {
        predecessor = state.publishVersion();
        LoggedDecision logged = LoggedDecision.findDecision(predecessor, entry, recentEntries);
        if (logged != null && logged.laterEntries() != null) {
            decisionCount++;
            if (role != Role.WRITER && decisionCount > firstTimedDecision - WARM_UP_DECISION_COUNT) {
                repeatDecision(logged);
            }
        }
        if (role == Role.LEADER
                && !contexts.isEmpty()
                && entry.content() instanceof EntryContent.Answer answer
                && answer.receipt().reply() instanceof Tag tag
                && answer.receipt().submission().request() instanceof Request.AddTag) {
            startNs = getCpuTimeNs();
            contexts.getFirst().moveToVersion(predecessor);
            RequestRouter.answerRequest(
                    new DecisionContext(contexts.getFirst(), ArchiveLookup.EMPTY, entry.logTimeMs(), 0),
                    answer.receipt().submission());
            addSample("check " + tag.kind());
        }
        startNs = getCpuTimeNs();
        return decisionCount < lastDecision;
    }

    @Override
    public void visitEffects(LogEntry entry, Effects effects) {
        addSample("apply " + entry.content().getClass().getSimpleName());
        recentEntries.addEntry(entry, effects, predecessor);
    }

    private void repeatDecision(LoggedDecision logged) {
        while (contexts.size() < contextCount) {
            contexts.add(logged.predecessor().openState());
        }
        InterlockState context = contexts.get(role == Role.STANDBY ? 0 : decisionCount % contextCount);
        if (role == Role.STANDBY && decisionCount % DECISIONS_PER_REFRESH == 0) {
            startNs = getCpuTimeNs();
            InterlockState standby = contexts.get(1 + decisionCount / DECISIONS_PER_REFRESH % (contextCount - 1));
            standby.moveToVersion(logged.predecessor());
            StallTimings.completeIndexes(standby);
            addSample("refresh");
        }
        startNs = getCpuTimeNs();
        if (role == Role.LEADER) {
            checkCommand(context, logged);
        } else if (DecisionVerifier.findMismatch(context, logged) != null) {
            System.out.println("Mismatch in decision " + logged.decision().decisionId());
        }
        addSample("check "
                + logged.answer().receipt().submission().request().getClass().getSimpleName() + " "
                + logged.decision().outcome());
        addSample("check");
    }

    private static void checkCommand(InterlockState context, LoggedDecision logged) {
        ConcurrentCheck check = logged.answer().check();
        if (check != null) {
            PendingCommands pending = new PendingCommands(logged::getCheckedVersion);
            check.pendingCommands()
                    .forEach(command -> pending.addCommand(new RequestedCommand(
                            command.device(),
                            command.action(),
                            command.synchronize(),
                            command.dispatch(),
                            command.permitId())));
            context.moveToVersion(logged.getCheckedVersion());
            Objects.requireNonNull(ConcurrentChecker.checkRequest(
                    context, logged.answer().receipt().submission(), check.logTimeMs(), pending));
        }
    }

    private void addSample(String label) {
        if (decisionCount >= firstTimedDecision) {
            samplesNsByLabel.computeIfAbsent(label, key -> new LongArrayList()).add(getCpuTimeNs() - startNs);
        }
    }

    private static void printSamples(String label, LongList samplesNs) {
        samplesNs.sort(null);
        long sumNs = samplesNs.longStream().sum();
        System.out.printf(
                "%-32s %6d in %6.0f ms: mean %6.3f, median %6.3f, p99 %6.2f, max %6.1f ms%n",
                label,
                samplesNs.size(),
                sumNs / 1e6,
                sumNs / 1e6 / samplesNs.size(),
                samplesNs.getLong(samplesNs.size() / 2) / 1e6,
                samplesNs.getLong(samplesNs.size() * 99 / 100) / 1e6,
                samplesNs.getLong(samplesNs.size() - 1) / 1e6);
    }

    private static long getCpuTimeNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
