package io.interlock.replica.sequencer;

import io.interlock.core.api.GridSettings;
import io.interlock.core.decider.Decider;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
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

    private InterlockState state;
    private Decider decider;

    SpeculativeState(ReplicaContext context, TermClock clock, AppendPipeline pipeline) {
        this.context = context;
        this.clock = clock;
        this.pipeline = pipeline;
        uncommittedRecords = new RecordOverlay(context.committed().getRecords());
        state = context.committed().copyState();
        decider = new Decider(state, clock.term(), uncommittedRecords, this::addEntry);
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

    long readLogTimeMs() {
        return clock.getTimeMs(context.getLoop().getMonotonicTimeNs());
    }

    /** Reads the clock and returns the decider. No caller keeps it, so a paused leader never decides on an old time. */
    Decider advanceTime() {
        decider.advanceTime(readLogTimeMs(), context.environment().wallClock().millis());
        return decider;
    }

    /**
     * Rebuilds the state after an unexpected exception, which may have left it half changed. Halting instead would let
     * one request stop every replica in turn, because it is forwarded again to each new leader.
     */
    void recoverFromError(RuntimeException error) {
        LOGGER.error("Dropped an input after an unexpected exception", error);
        context.metrics().sequencerErrors().increment();
        state = context.committed().copyState();
        pipeline.streamUncommittedEntries().forEach(entry -> state.applyEntry(entry, clock.term()));
        decider = new Decider(state, clock.term(), uncommittedRecords, this::addEntry);
    }

    private void addEntry(LogEntry entry, Effects effects) {
        pipeline.addEntry(entry, effects, StateSummary.of(state));
        uncommittedRecords.addRecords(state.getVersion(), effects);
    }
}
