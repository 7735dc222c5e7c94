package io.interlock.gateway.driver;

import java.util.function.LongConsumer;

/** An open connection to an outstation, as its {@link OutstationListener} uses it on the connection's event loop. */
public interface StationConnection {
    /** Returns the random number by which commands name this connection. */
    long getEpoch();

    /** Returns the incarnation of the cluster whose commands this connection accepts. */
    long getIncarnation();

    /** Converts a time to the clock of this epoch's command deadlines. */
    long toStationClockMs(long monotonicTimeNs);

    DriverSession getSession();

    /** Returns true if the outstation may be unable to send, because it waits for an acknowledgement. */
    boolean isAcknowledgementDue();

    /** Allows the acknowledgement of the first {@code frameCount} frames. */
    void acknowledgeThrough(long frameCount);

    /**
     * Starts data transfer without requests, unless it has started. The stations start once more when the connection is activated.
     */
    void startListening();

    /** Returns true from {@link #startListening} until the connection is activated. */
    boolean isListening();

    /** Sends a frame that the link layer answers, unless one is outstanding, and passes on its round trip in nanoseconds. */
    void testLink(LongConsumer roundTripListener);

    /** Lets commands and polls send what has become due outside a callback. */
    void sendDueRequests();

    /** Runs {@code task} on the event loop, unless the connection has closed by then. Thread-safe. */
    void executeIfOpen(Runnable task);
}
