package io.interlock.core.decider;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Decision;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log entry with a decision, and the versions on which {@link DecisionVerifier} repeats it.
 *
 * @param laterEntries the entries between the decision's network version and {@code entry}, or null if they are unknown
 */
public record LoggedDecision(
        LogEntry entry,
        EntryContent.Answer answer,
        Decision decision,
        StateVersion predecessor,
        @Nullable List<RecentEntries.Summary> laterEntries) {
    /** Returns null if {@code entry} has no decision. {@code recentEntries} must have the predecessors of the earlier entries, and lack this one. */
    public static @Nullable LoggedDecision findDecision(
            StateVersion predecessor, LogEntry entry, RecentEntries recentEntries) {
        if (!(entry.content() instanceof EntryContent.Answer answer)
                || !(answer.receipt().reply() instanceof Decision decision)) {
            return null;
        }
        return new LoggedDecision(
                entry,
                answer,
                decision,
                predecessor,
                answer.check() == null
                        ? List.of()
                        : recentEntries.listEntriesAfter(decision.networkVersion(), predecessor.getNumber()));
    }

    /** Returns the version that the decision names. Requires {@code laterEntries}. */
    public StateVersion getCheckedVersion() {
        return requireNonNull(laterEntries).isEmpty()
                ? predecessor
                : requireNonNull(laterEntries.getFirst().predecessor());
    }
}
