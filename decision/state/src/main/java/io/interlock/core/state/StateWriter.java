package io.interlock.core.state;

import io.interlock.core.state.log.LogEntry;

/**
 * Applies log entries on one thread, and publishes a {@link StateVersion} after each. A replica applies an entry once: the
 * leader when it decides, and a follower at the commit. All other threads read the published versions.
 */
public final class StateWriter {
    private final InterlockState state;
    private StateVersion version;

    /** Takes over {@code state}, with its indexes. */
    public StateWriter(InterlockState state) {
        this.state = state;
        version = state.publishVersion();
    }

    /** Takes over {@code state}, with its indexes, and continues from {@code version}. */
    public StateWriter(InterlockState state, StateVersion version) {
        this.state = state;
        this.version = version;
        state.moveToVersion(version);
    }

    /** Returns this thread's view of {@link #getVersion}, for reading only. It follows each later entry. */
    public InterlockState getState() {
        return state;
    }

    public StateVersion getVersion() {
        return version;
    }

    /** As {@link InterlockState#applyEntry}. After an exception, only {@link #getVersion} is valid. */
    public AppliedEntry applyEntry(LogEntry entry, long appendTerm) {
        StateVersion predecessor = version;
        Effects effects = state.applyEntry(entry, appendTerm);
        version = effects.applied() ? state.publishVersion() : predecessor;
        return new AppliedEntry(predecessor, entry, effects, version);
    }

    /** Continues from {@code target}, which another writer has published. */
    public void moveToVersion(StateVersion target) {
        state.moveToVersion(target);
        version = target;
    }
}
