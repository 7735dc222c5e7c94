package io.interlock.replica.tracing;

import io.interlock.protocol.http.ReplicaProfile.Span;
import io.interlock.protocol.http.ReplicaProfile.Trace;
import java.util.ArrayList;
import java.util.List;

/** A thread-safe ring buffer of the latest traces and spans. */
public final class RecentRecords {
    /** Holds a second of a saturated leader. */
    static final int CAPACITY = 16_384;

    private final Object[] records = new Object[CAPACITY];
    private long recordCount;

    /** The records after one cursor, oldest first, and the cursor that follows them. */
    public record Page(long cursor, List<Trace> traces, List<Span> spans) {}

    /** Adds a finished {@link RequestTrace}, which is converted only if it is read, or a {@link Span}. */
    synchronized void addRecord(Object traceOrSpan) {
        records[(int) (recordCount++ % CAPACITY)] = traceOrSpan;
    }

    /** Returns every retained record if {@code cursor} is in the future, as that of an earlier process can be. */
    public Page readRecords(long cursor) {
        List<Object> selected = new ArrayList<>();
        Page page = new Page(copyRecords(cursor, selected), new ArrayList<>(), new ArrayList<>());
        for (Object record : selected) {
            if (record instanceof RequestTrace trace) {
                page.traces().add(trace.describeTrace());
            } else {
                page.spans().add((Span) record);
            }
        }
        return page;
    }

    /** Returns the next cursor. The state thread may wait for this method, so it only copies references. */
    private synchronized long copyRecords(long cursor, List<Object> output) {
        long oldestIndex = Math.max(0, recordCount - CAPACITY);
        long firstIndex = cursor > recordCount ? oldestIndex : Math.max(cursor, oldestIndex);
        for (long index = firstIndex; index < recordCount; index++) {
            output.add(records[(int) (index % CAPACITY)]);
        }
        return recordCount;
    }
}
