package io.interlock.replica.supervision;

import io.interlock.core.analysis.ShadowObserver;
import io.interlock.core.api.Event;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.CommitListener;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logs the observations of shadow mode. Every replica computes them and keeps them until they are committed, so a new
 * leader continues where the last one stopped.
 */
public final class ObservationRecorder implements CommitListener {
    /** With one entry for each tick of the replica, this bounds the rate at which the archive grows. */
    private static final int MAX_OBSERVATIONS_PER_ENTRY = 10;

    private final ReplicaContext context;

    /** Written on the thread of the committed state. */
    private volatile @Nullable ObservationWorker worker;

    public ObservationRecorder(ReplicaContext context) {
        this.context = context;
    }

    /** Takes each committed entry, after it was applied and before {@link #onCommit}. */
    public void handleEntry(AppliedEntry applied, int entryBytes) {
        ObservationWorker current = worker;
        if (current != null && !current.offerEntry(applied, entryBytes)) {
            worker = null;
            updateWorker();
        }
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        ObservationWorker current = worker;
        if (current != null) {
            current.takeResults(getLastObservedSequence(context.committed().getState()), 0);
        }
        if (effects.events().stream()
                .map(Event::resource)
                .anyMatch(resource -> resource instanceof StationCommissioning || resource instanceof StationLink)) {
            updateWorker();
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {
        worker = null;
        updateWorker();
    }

    /** Logs the next observations. Call it on the state thread. */
    public void flushObservations(Sequencer leader) {
        ObservationWorker current = worker;
        if (current == null) {
            return;
        }
        List<ShadowObserver.Result> results =
                current.takeResults(getLastObservedSequence(leader.getSpeculativeState()), MAX_OBSERVATIONS_PER_ENTRY);
        if (!results.isEmpty()) {
            leader.submitReport(new EntryContent.Observations(
                    results.stream().map(ShadowObserver.Result::observation).toList(),
                    results.getLast().sequence()));
        }
    }

    private static long getLastObservedSequence(InterlockState state) {
        return state.getSupervision().getPilot().getLastObservedSequence();
    }

    private void updateWorker() {
        InterlockState state = context.committed().getState();
        if (!state.isBootstrapped() || !state.getSupervision().getPilot().hasShadowStations()) {
            worker = null;
        } else if (worker == null) {
            worker = new ObservationWorker(
                    new ShadowObserver(state.copy()), context.environment().backgroundExecutor());
        }
    }
}
