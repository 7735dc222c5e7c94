package io.interlock.simulator.rtu;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The events that an RTU has not sent, and those that it has sent without an acknowledgement. A <i>receiver</i> is any object that
 * identifies a session with a master.
 */
public final class EventQueue<E> {
    private final int capacity;
    private final Deque<E> unsentEvents = new ArrayDeque<>();
    private final Map<Object, Deque<SentEvent<E>>> sentEventsByReceiver = new HashMap<>();
    private final Map<Integer, Long> reportedLossCountsByAddress = new HashMap<>();
    private long lossCount;

    private record SentEvent<E>(E event, long frameIndex) {}

    EventQueue(int capacity) {
        this.capacity = capacity;
    }

    /** A full queue overwrites its oldest entry. */
    void addEvent(E event) {
        if (unsentEvents.size() >= capacity) {
            unsentEvents.removeFirst();
            lossCount++;
        }
        unsentEvents.add(event);
    }

    public boolean hasUnsentEvent(Predicate<E> filter) {
        return findUnsentEvent(filter) != null;
    }

    public @Nullable E findUnsentEvent(Predicate<E> filter) {
        return unsentEvents.stream().filter(filter).findFirst().orElse(null);
    }

    /** Returns the oldest unsent event that passes {@code filter}, which the caller sends in the frame with {@code frameIndex}. */
    public @Nullable E takeEvent(Object receiver, long frameIndex, Predicate<E> filter) {
        for (Iterator<E> iterator = unsentEvents.iterator(); iterator.hasNext(); ) {
            E event = iterator.next();
            if (filter.test(event)) {
                iterator.remove();
                getSentEvents(receiver).add(new SentEvent<>(event, frameIndex));
                return event;
            }
        }
        return null;
    }

    public void acknowledgeFrames(Object receiver, long frameCount) {
        Deque<SentEvent<E>> sentEvents = getSentEvents(receiver);
        while (!sentEvents.isEmpty() && sentEvents.getFirst().frameIndex() < frameCount) {
            sentEvents.removeFirst();
        }
    }

    public void requeueUnacknowledgedEvents(Object receiver) {
        Deque<SentEvent<E>> sentEvents = getSentEvents(receiver);
        sentEventsByReceiver.remove(receiver);
        while (!sentEvents.isEmpty()) {
            unsentEvents.addFirst(sentEvents.removeLast().event());
        }
    }

    void discardEvents() {
        unsentEvents.clear();
        sentEventsByReceiver.clear();
        lossCount++;
    }

    public long getLossCount() {
        return lossCount;
    }

    /** Returns whether events were lost that the outstation at {@code address} has not reported. */
    public boolean hasUnreportedLoss(int address) {
        return lossCount > reportedLossCountsByAddress.getOrDefault(address, 0L);
    }

    /** {@code reportedLossCount} is the value of {@link #getLossCount} at the time of the report. */
    public void markLossReported(int address, long reportedLossCount) {
        reportedLossCountsByAddress.merge(address, reportedLossCount, Math::max);
    }

    private Deque<SentEvent<E>> getSentEvents(Object receiver) {
        return sentEventsByReceiver.computeIfAbsent(receiver, absent -> new ArrayDeque<>());
    }
}
