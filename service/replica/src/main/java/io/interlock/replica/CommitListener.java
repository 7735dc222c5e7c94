package io.interlock.replica;

import io.interlock.core.state.Effects;

/** Observes the committed log, in order. It runs on the state thread, so it must only enqueue work. */
public interface CommitListener {
    /** Reports the entry that created {@code networkVersion}. */
    void onCommit(long networkVersion, Effects effects);

    /** Reports that the state moved to {@code networkVersion} without the entries in between. */
    void onSnapshotInstalled(long networkVersion);
}
