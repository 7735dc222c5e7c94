package io.interlock.replica.sequencer;

import io.interlock.core.api.GridSettings;
import io.interlock.core.decider.Decider;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.archiving.RecordOverlay;
import io.interlock.replica.clock.TermClock;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The committed state plus the leader's uncommitted entries. It is discarded when the term ends. */
final class SpeculativeState {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpeculativeState.class);

    private final ReplicaContext context;
    private final TermClock clock;
    private final AppendPipeline pipeline;
    private final RecordOverlay uncommittedRecords;

    private volatile StateVersion version;

    private InterlockState state;
    private Decider decider;

    /** Takes over {@code evaluationContext} with its indexes, and starts from the last committed entry. */
    SpeculativeState(
            ReplicaContext context, InterlockState evaluationContext, TermClock clock, AppendPipeline pipeline) {
        this.context = context;
        this.clock = clock;
        this.pipeline = pipeline;
        uncommittedRecords = new RecordOverlay(context.committed().getRecords());
        context.committed().awaitEntries();
        version = context.committed().getAppliedVersion();
        state = evaluationContext;
        decider = createDecider();
    }

    /** Returns the version after the last decided entry. Thread-safe. */
    StateVersion getVersion() {
        return version;
    }

    InterlockState getState() {
        return state;
    }

    RecordOverlay getRecords() {
        return uncommittedRecords;
    }

    /** Logs the start of the term, and the restore if the log belongs to a newer {@code incarnation} than the state. */
    void startTerm(long incarnation) {
        decider.startTerm(
                readLogTimeMs(),
                context.environment().wallClock().millis(),
                new EntryContent.NewTerm(clock.hasJumped(), context.committed().getProvenLogTimeMs()));
        if (state.getIncarnation() != incarnation) {
            String description = "Restored at network version %d of incarnation %d; later entries may be lost"
                    .formatted(context.committed().getSummary().version(), state.getIncarnation());
            LOGGER.warn("{}", description);
            decider.decideRestore(new EntryContent.Restore(incarnation, description));
        }
        initializeSettings();
    }

    /** Logs the settings of this replica's configuration, if the cluster has none yet and can replicate them. */
    void initializeSettings() {
        GridSettings configured = context.settings().initialSettings();
        if (state.findSettings() == null) {
            decider.decideReport(new EntryContent.InitialSettings(configured));
        } else if (!configured.equals(state.findSettings())) {
            LOGGER.info("Using the replicated {}, not the configured {}", state.findSettings(), configured);
        }
    }

    /** Thread-safe. */
    long readLogTimeMs() {
        return clock.getTimeMs(context.getLoop().getMonotonicTimeNs());
    }

    /** Reads the clock and returns the decider. No caller keeps it, so a paused leader never decides on an old time. */
    Decider advanceTime() {
        decider.advanceTime(readLogTimeMs(), context.environment().wallClock().millis());
        return decider;
    }

    /** Returns the current log time, at which no timer of the current version is due. */
    long fireDueTimers() {
        long logTimeMs = readLogTimeMs();
        if (state.isTimerDue(logTimeMs)) {
            advanceTime();
        }
        return logTimeMs;
    }

    /**
     * Returns to the last published version after an unexpected exception, which may have left the state and its indexes
     * half changed. Halting instead would let one request stop every replica in turn, because it is forwarded again to each
     * new leader.
     */
    void recoverFromError(RuntimeException error) {
        LOGGER.error("Dropped an input after an unexpected exception", error);
        context.metrics().sequencerErrors().increment();
        state = version.openState();
        decider = createDecider();
    }

    private Decider createDecider() {
        return new Decider(new StateWriter(state, version), clock.term(), uncommittedRecords, this::addEntry);
    }

    private void addEntry(AppliedEntry applied) {
        pipeline.addEntry(applied, StateSummary.of(state));

        version = applied.successor();
        uncommittedRecords.addRecords(state.getVersion(), applied.effects());
    }
}
