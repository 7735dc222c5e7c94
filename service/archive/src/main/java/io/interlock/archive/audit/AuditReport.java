package io.interlock.archive.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of an audit.
 *
 * @param lastHash the end of the hash chain, or null if the chain is broken
 * @param replayedDecisionCount the archived decisions within this replica's history, which were decided again
 * @param pendingEntryCount the entries in the history that are newer than the archive, as after a crash
 * @param mismatches the descriptions of the first mismatches
 */
public record AuditReport(
        long lastVersion,
        @Nullable String lastHash,
        long decisionCount,
        long replayedDecisionCount,
        long pendingEntryCount,
        List<String> restores,
        long mismatchCount,
        List<String> mismatches) {}
