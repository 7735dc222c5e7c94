package io.interlock.gateway.stream;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The streams that have something to report, oldest first. A stream is queued at most once, which bounds the queue by
 * the number of links and gives a busy station no more turns than any other.
 */
public final class StreamQueue {
    private final SequencedSet<ChangeStream> streams = new LinkedHashSet<>();
    private boolean hasUrgentStream;

    synchronized void addStream(ChangeStream stream, boolean isUrgent) {
        streams.add(stream);
        hasUrgentStream |= isUrgent;
    }

    synchronized void removeStream(ChangeStream stream) {
        streams.remove(stream);
    }

    /** Returns true if a queued stream may have more to report than a watermark. */
    public synchronized boolean hasUrgentStream() {
        return hasUrgentStream;
    }

    public synchronized @Nullable ChangeStream pollStream() {
        if (streams.isEmpty()) {
            hasUrgentStream = false;
            return null;
        }
        return streams.removeFirst();
    }
}
