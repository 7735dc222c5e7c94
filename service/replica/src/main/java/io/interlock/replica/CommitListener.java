package io.interlock.replica;

import io.interlock.core.state.Effects;

/** Observes the committed log, in order. It runs on the thread of the committed state. */
public interface CommitListener {
    /** Reports the entry that created {@code networkVersion}. */
    void onCommit(long networkVersion, Effects effects);

    /** Reports that the state moved to {@code networkVersion} without the entries in between. */
    void onSnapshotInstalled(long networkVersion);
}
