package io.interlock.replica.supervision;

import io.interlock.core.api.Event;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ShadowObserver;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.CommitListener;
import io.interlock.replica.commit.EncodedEntry;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logs the observations of shadow mode. Every replica computes them and keeps them until they are committed, so a new
 * leader continues where the last one stopped. Used on the state thread.
 */
public final class ObservationRecorder implements CommitListener {
    /** With one entry for each tick of the replica, this bounds the rate at which the archive grows. */
    private static final int MAX_OBSERVATIONS_PER_ENTRY = 10;

    private final ReplicaContext context;
    private @Nullable ObservationWorker worker;

    public ObservationRecorder(ReplicaContext context) {
        this.context = context;
    }

    /** Takes each committed entry, after it was applied and before {@link #onCommit}. */
    public void handleEntry(EncodedEntry entry) {
        if (worker != null && !worker.offerEntry(entry)) {
            worker = null;
            updateWorker();
        }
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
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

    /** Logs the next observations if this replica is the {@code leader}. */
    public void flushObservations(@Nullable Sequencer leader) {
        if (worker == null) {
            return;
        }
        InterlockState state = leader == null ? context.committed().getState() : leader.getSpeculativeState();
        List<ShadowObserver.Result> results = worker.takeResults(
                state.getSupervision().getPilot().getLastObservedSequence(),
                leader == null ? 0 : MAX_OBSERVATIONS_PER_ENTRY);
        if (leader != null && !results.isEmpty()) {
            leader.submitReport(new EntryContent.Observations(
                    results.stream().map(ShadowObserver.Result::observation).toList(),
                    results.getLast().sequence()));
        }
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
