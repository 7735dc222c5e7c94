package io.interlock.simulator.station;

import org.jspecify.annotations.Nullable;

/** The telecontrol protocol of one running {@link Station}. All methods run on the loop of the station. */
public interface ProtocolDriver {
    /** Queues an update. {@code value} is a {@code SwitchState} number, or volts (-1 for bad quality). */
    void queueUpdate(int pointIndex, int value);

    /** Sends the queued updates, and returns whether any link was open to take them. */
    boolean flushUpdates();

    /** Reports the end of {@link Station#operateDevice}, after the update with the resulting position. */
    void onOperationEnded(String permitId, boolean hasMoved, String detail);

    /** Closes the link to {@code gatewayId}, or every link if it is null. Links may open again. */
    void dropLinks(@Nullable String gatewayId);

    /** Closes all links, listeners and timers. A restarted station gets a new driver. */
    void close();
}
