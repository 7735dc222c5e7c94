package io.interlock.core.state;

import io.interlock.core.api.Receipt;
import io.interlock.core.api.Submission;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.telemetry.TelemetryBatch;
import io.interlock.core.telemetry.TelemetryResult;

/** The leader's side of the state machine for one term. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class Decider {
    public Decider(
            InterlockState speculative,
            long term,
            ArchiveLookup archive,
            java.util.function.BiConsumer<LogEntry, Effects> sink) {}

    public void startTerm(long logTimeMs, long wallTimeMs, boolean hasJumped) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public void advanceTime(long logTimeMs, long wallTimeMs) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public void decideBootstrap(EntryContent.Bootstrap bootstrap) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public void decideRestore(EntryContent.Restore restore) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public Receipt decideRequest(Submission submission) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public TelemetryResult decideTelemetry(TelemetryBatch batch) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
