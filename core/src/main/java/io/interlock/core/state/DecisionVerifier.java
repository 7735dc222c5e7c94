package io.interlock.core.state;

import io.interlock.core.state.log.LogEntry;
import org.jspecify.annotations.Nullable;

/** Decides logged commands and dispatches again, for followers and the offline audit. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class DecisionVerifier {
    private DecisionVerifier() {}

    public static @Nullable String findMismatch(InterlockState predecessor, LogEntry entry) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
