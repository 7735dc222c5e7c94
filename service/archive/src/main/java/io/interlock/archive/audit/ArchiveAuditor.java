package io.interlock.archive.audit;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.History;
import io.interlock.archive.StoredEntry;
import io.interlock.archive.audit.AuditReport.DecisionRange;
import io.interlock.archive.store.CorruptStoreException;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the hash chain, decides each decision again at its version, and compares the archive with the replay. */
public final class ArchiveAuditor implements HistoryReplayer.Visitor {
    private static final int MAX_LISTED_MISMATCHES = 100;

    private final Archive archive;
    private final List<String> mismatches = new ArrayList<>();
    private final List<String> restores = new ArrayList<>();
    private final List<DecisionRange> unreplayed = new ArrayList<>();
    private final DecisionReplayer decisions = new DecisionReplayer();
    private StoredEntry lastJournaledEntry = StoredEntry.ORIGIN;
    private boolean isRangeOpen;
    private long nextVersion;

    /** The decision of the entry being visited, if it cannot be replayed. */
    private @Nullable Decision unreplayedDecision;

    private long mismatchCount;
    private long decisionCount;
    private long replayedDecisionCount;
    private long pendingEntryCount;

    private ArchiveAuditor(Archive archive) {
        this.archive = archive;
    }

    public static AuditReport auditArchive(Archive archive, History history) {
        return new ArchiveAuditor(archive).createReport(history);
    }

    private AuditReport createReport(History history) {
        String lastHash = null;
        try {
            archive.verifyHashChain();
            archive.scanEntries(0, this::countEntry);
            lastHash = lastJournaledEntry.formatHash();
            HistoryReplayer.replayHistory(archive, history, 0, this);
        } catch (CorruptStoreException | InvalidInputException e) {
            addMismatch(String.valueOf(e.getMessage()));
        }
        return new AuditReport(
                lastHash == null ? archive.getLastVersion() : lastJournaledEntry.networkVersion(),
                lastHash,
                decisionCount,
                replayedDecisionCount,
                unreplayed,
                pendingEntryCount,
                restores,
                mismatchCount,
                mismatches);
    }

    private boolean countEntry(StoredEntry stored) {
        ArchiveEntry entry = stored.decodeEntry();
        decisionCount += countDecisions(entry);
        if (entry.hasJournalRecord()) {
            lastJournaledEntry = stored;
        }
        if (entry.restore() != null) {
            restores.add("network version " + entry.networkVersion() + ": "
                    + entry.restore().description());
        }
        return true;
    }

    @Override
    public boolean visitEntry(InterlockState predecessor, LogEntry entry) {
        isRangeOpen &= predecessor.getVersion() == nextVersion;
        nextVersion = predecessor.getVersion() + 1;
        DecisionReplayer.Result result = decisions.replayDecision(predecessor, entry);
        unreplayedDecision = result == null || result.isReplayed() ? null : result.decision();
        if (result != null && result.mismatch() != null) {
            addMismatch(result.mismatch());
        }
        return true;
    }

    @Override
    public void visitEffects(LogEntry entry, Effects effects) {
        decisions.addEffects(entry, effects);
        long version = entry.predecessorVersion() + 1;
        ArchiveEntry expected = ArchiveEntry.create(entry, effects);
        StoredEntry stored = archive.findEntry(version);
        if (!effects.applied()) {
            addMismatch("the log entry of network version " + version + " does not apply to its predecessor");
        } else if (version > archive.getLastVersion()) {
            pendingEntryCount += expected == null ? 0 : 1;
        } else if (!Objects.equals(expected, stored == null ? null : stored.decodeEntry())) {
            addMismatch("the archive differs from the log at network version " + version);
        } else if (unreplayedDecision != null) {
            addUnreplayedDecision(unreplayedDecision);
        } else if (expected != null && countDecisions(expected) > 0) {
            replayedDecisionCount += countDecisions(expected);
            isRangeOpen = false;
        }
    }

    private void addUnreplayedDecision(Decision decision) {
        DecisionRange previous =
                isRangeOpen && Objects.equals(unreplayed.getLast().evaluatorVersion(), decision.evaluatorVersion())
                        ? unreplayed.removeLast()
                        : null;
        unreplayed.add(new DecisionRange(
                previous == null ? decision.decisionId() : previous.firstId(),
                decision.decisionId(),
                previous == null ? 1 : previous.count() + 1,
                decision.evaluatorVersion()));
        isRangeOpen = true;
    }

    private static long countDecisions(ArchiveEntry entry) {
        return entry.listResources().stream().filter(Decision.class::isInstance).count();
    }

    private void addMismatch(String description) {
        if (mismatchCount++ < MAX_LISTED_MISMATCHES) {
            mismatches.add(description);
        }
    }
}
