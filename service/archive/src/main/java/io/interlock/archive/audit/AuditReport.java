package io.interlock.archive.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of an audit.
 *
 * @param lastHash that of {@code lastVersion}, the last entry with a journal record, or null if the chain is broken
 * @param replayedDecisionCount the archived decisions within this replica's history, which were decided again
 * @param unreplayed the decisions within the history that this evaluator did not provably make
 * @param pendingEntryCount the entries in the history that are newer than the archive, as after a crash
 * @param mismatches the descriptions of the first mismatches
 */
public record AuditReport(
        long lastVersion,
        @Nullable String lastHash,
        long decisionCount,
        long replayedDecisionCount,
        List<DecisionRange> unreplayed,
        long pendingEntryCount,
        List<String> restores,
        long mismatchCount,
        List<String> mismatches) {
    /** All decisions from {@code firstId} to {@code lastId}. {@code evaluatorVersion} is null if it was not logged. */
    public record DecisionRange(
            String firstId,
            String lastId,
            long count,
            @Nullable Integer evaluatorVersion) {}
}
