package io.interlock.simulator.iec104;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The events that a station has not sent, and those that it has sent without an acknowledgement. */
final class EventQueue {
    private static final int MAX_UNSENT_ASDUS = 100;

    private final Deque<byte[]> unsentAsdus = new ArrayDeque<>();
    private final Map<MasterConnection, Deque<SentEvent>> sentEventsByConnection = new HashMap<>();
    private boolean hasLostEvents;

    private record SentEvent(byte[] asdu, long frameIndex) {}

    /** A full queue overwrites its oldest entry. */
    void addEvent(byte[] asdu) {
        if (unsentAsdus.size() >= MAX_UNSENT_ASDUS) {
            unsentAsdus.removeFirst();
            hasLostEvents = true;
        }
        unsentAsdus.add(asdu);
    }

    boolean hasUnsentEvent() {
        return !unsentAsdus.isEmpty();
    }

    /** Returns the oldest unsent event, which the caller sends as the I-frame with {@code frameIndex}. */
    byte[] takeEvent(MasterConnection connection, long frameIndex) {
        Deque<SentEvent> sentEvents = getSentEvents(connection);
        sentEvents.add(new SentEvent(unsentAsdus.removeFirst(), frameIndex));
        return sentEvents.getLast().asdu();
    }

    void acknowledgeFrames(MasterConnection connection, long frameCount) {
        Deque<SentEvent> sentEvents = getSentEvents(connection);
        while (!sentEvents.isEmpty() && sentEvents.getFirst().frameIndex() < frameCount) {
            sentEvents.removeFirst();
        }
    }

    void requeueUnacknowledgedEvents(MasterConnection connection) {
        Deque<SentEvent> sentEvents = getSentEvents(connection);
        sentEventsByConnection.remove(connection);
        while (!sentEvents.isEmpty()) {
            unsentAsdus.addFirst(sentEvents.removeLast().asdu());
        }
    }

    void discardEvents() {
        unsentAsdus.clear();
        sentEventsByConnection.clear();
        hasLostEvents = true;
    }

    /** Returns whether events were lost since the last call of {@link #resetLoss}. */
    boolean hasLostEvents() {
        return hasLostEvents;
    }

    void resetLoss() {
        hasLostEvents = false;
    }

    private Deque<SentEvent> getSentEvents(MasterConnection connection) {
        return sentEventsByConnection.computeIfAbsent(connection, absent -> new ArrayDeque<>());
    }
}
