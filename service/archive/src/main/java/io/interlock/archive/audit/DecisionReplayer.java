package io.interlock.archive.audit;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Decision;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.decider.LoggedDecision;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.LogEntry;
import org.jspecify.annotations.Nullable;

/** Decides the decisions of a {@link HistoryReplayer} again. It keeps the recent versions, which a decision can name. */
final class DecisionReplayer {
    private final RecentEntries recentEntries = new RecentEntries();
    private @Nullable StateVersion predecessor;

    /** {@code isReplayed} is false if only what does not depend on the rules was checked. */
    record Result(
            Decision decision, boolean isReplayed, @Nullable String mismatch) {}

    /** Takes each entry with the state before it, which it leaves at that version. Returns null if the entry has no decision. */
    @Nullable
    Result replayDecision(InterlockState state, LogEntry entry) {
        skipEntry(state);
        LoggedDecision logged = LoggedDecision.findDecision(requireNonNull(predecessor), entry, recentEntries);
        return logged == null
                ? null
                : new Result(
                        logged.decision(),
                        DecisionVerifier.canReplayDecision(state, logged),
                        DecisionVerifier.findMismatch(state, logged));
    }

    /** Replaces {@link #replayDecision} for an entry whose decision does not matter. */
    void skipEntry(InterlockState state) {
        predecessor = state.publishVersion();
    }

    void addEffects(LogEntry entry, Effects effects) {
        if (effects.applied()) {
            recentEntries.addEntry(entry, effects, predecessor);
        }
    }
}
