package io.interlock.core.state;

/**
 * The replicated state after one log entry. It is immutable, and shares all that the entry left unchanged with its
 * predecessor, so any thread may keep it. A thread reads it through its own {@link InterlockState}.
 */
public final class StateVersion {
    /** Has no topology context, and is never changed. */
    final InterlockState values;

    StateVersion(InterlockState values) {
        this.values = values;
    }

    /** Returns the network version. An uncommitted version can have the same one as another that replaces it. */
    public long getNumber() {
        return values.getVersion();
    }

    /** Returns a new view, whose first check builds its indexes. For repeated use, {@link InterlockState#moveToVersion} costs less. */
    public InterlockState openState() {
        InterlockState state = new InterlockState(values.models);
        state.moveToVersion(this);
        return state;
    }
}
