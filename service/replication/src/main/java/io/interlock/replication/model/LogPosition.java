package io.interlock.replication.model;

/** The term and index of an entry. Of two logs, the one with the greater last position is more up to date. */
public record LogPosition(int term, long index) {
    public static final LogPosition ORIGIN = new LogPosition(0, 0);

    public boolean isAfter(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }
}
