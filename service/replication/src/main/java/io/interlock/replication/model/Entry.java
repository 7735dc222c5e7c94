package io.interlock.replication.model;

/** An entry of the Raft log. */
public record Entry(long index, int term, Operation operation) {
    private static final int OVERHEAD_BYTES = 64;

    /** Returns the approximate size, for flow control and memory limits. */
    public int estimateBytes() {
        return OVERHEAD_BYTES + (operation instanceof Operation.Data data ? data.bytes().length : 0);
    }

    public LogPosition getPosition() {
        return new LogPosition(term, index);
    }
}
