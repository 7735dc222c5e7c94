package io.interlock.gateway.proxy;

import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.EventBuffer.Entry;
import io.interlock.gateway.relay.RecentEvents;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The link layer of one SCADA connection, with a bounded queue of the ASDUs that its window does not admit yet. */
final class ScadaLink {
    /** Holds a full event buffer and the interrogation reply of the largest station. */
    private static final int MAX_QUEUED_OBJECTS = 4 * RelayedEvent.BUFFER_CAPACITY;

    private final EventLoop loop;
    private final Connection connection;
    private final EventBuffer<RawAsdu> events;
    private final LinkLayer link;
    private final Deque<Entry<RawAsdu>> queued = new ArrayDeque<>();
    /** Confirmations of switch commands, which pass the queued events: after a STARTDT, those take hundreds of round trips. */
    private final Deque<Entry<RawAsdu>> confirmations = new ArrayDeque<>();

    private final Deque<Entry<RawAsdu>> unacknowledged = new ArrayDeque<>();
    private final UnsentValues unsentValues;
    private int queuedObjectCount;
    /** The responses to switch commands in {@link #queued}, which no confirmation may pass. */
    private int queuedResponseCount;

    ScadaLink(
            EventLoop loop,
            Connection connection,
            LinkParameters parameters,
            EventBuffer<RawAsdu> events,
            RecentEvents recentEvents) {
        this.loop = loop;
        unsentValues = new UnsentValues(recentEvents);
        this.connection = connection;
        this.events = events;
        link = new LinkLayer(LinkLayer.Role.CONTROLLED, parameters, connection::send, loop.getMonotonicTimeNs());
    }

    boolean isStarted() {
        return link.isStarted();
    }

    /** Returns the number of ASDUs that the SCADA has acknowledged. */
    long getAcknowledgedCount() {
        return link.getAcknowledgedCount();
    }

    /** Processes one frame, and returns its ASDU if it has one. */
    @Nullable
    RawAsdu receiveFrame(byte[] frame) {
        boolean wasStarted = link.isStarted();
        byte[] asdu = link.receiveFrame(frame, loop.getMonotonicTimeNs());
        while (unacknowledged.size() > link.getUnacknowledgedCount()) {
            events.acknowledgeEntry(unacknowledged.removeFirst());
        }
        if (!link.isStarted()) {
            queued.clear();
            confirmations.clear();
            queuedResponseCount = 0;
            queuedObjectCount = 0;
        } else if (!wasStarted) {
            events.listEntries().forEach(this::sendEntry);
        }
        sendQueuedEntries();
        return asdu == null ? null : new RawAsdu(asdu);
    }

    void checkTimers() {
        link.checkTimers(loop.getMonotonicTimeNs());
    }

    void sendAsdu(RawAsdu asdu) {
        sendEntry(Entry.createUnbuffered(asdu));
    }

    /** Sends the values in {@code reply} to a poll of the gateway that the SCADA would otherwise miss. */
    void sendUnsentValues(RawAsdu reply) {
        if (link.isStarted()) {
            unsentValues.selectUnsent(reply, loop.getMonotonicTimeNs()).forEach(this::sendAsdu);
        }
    }

    /** Closes the connection instead of skipping an entry, so that the SCADA knows that it must interrogate. */
    void sendEntry(Entry<RawAsdu> entry) {
        if (queuedObjectCount >= MAX_QUEUED_OBJECTS) {
            connection.close(MAX_QUEUED_OBJECTS + " information objects wait for the SCADA's acknowledgement");
        } else if (link.isStarted()) {
            unsentValues.recordSent(entry);
            enqueueEntry(entry);
            sendQueuedEntries();
        }
    }

    /** A termination stays behind the events of its movement. */
    private void enqueueEntry(Entry<RawAsdu> entry) {
        queuedObjectCount += entry.frame().countObjects();
        if (isSwitchResponse(entry)
                && entry.frame().getCause() != Cause.ACTIVATION_TERMINATION
                && queuedResponseCount == 0) {
            confirmations.add(entry);
        } else {
            queued.add(entry);
            queuedResponseCount += isSwitchResponse(entry) ? 1 : 0;
        }
    }

    private Entry<RawAsdu> dequeueEntry() {
        if (!confirmations.isEmpty()) {
            return confirmations.removeFirst();
        }
        queuedResponseCount -= isSwitchResponse(queued.getFirst()) ? 1 : 0;
        return queued.removeFirst();
    }

    private static boolean isSwitchResponse(Entry<RawAsdu> entry) {
        return entry.frame().getCategory() == RawAsdu.Category.SWITCH_COMMAND;
    }

    private void sendQueuedEntries() {
        while (!(confirmations.isEmpty() && queued.isEmpty()) && link.isWindowOpen()) {
            Entry<RawAsdu> entry = dequeueEntry();
            queuedObjectCount -= entry.frame().countObjects();
            unacknowledged.add(entry);
            link.sendAsdu(entry.frame().getBytes(), loop.getMonotonicTimeNs());
        }
    }
}
