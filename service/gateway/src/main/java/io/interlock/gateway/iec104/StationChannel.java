package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.ControlledConnection;

/** An open connection to an {@link Outstation}, as its SCADA proxy uses it on its event loop. */
public interface StationChannel extends ControlledConnection {

    /** Returns the number of sent ASDUs that occupy the window k. */
    int getUnacknowledgedCount();

    void relayAsdu(byte[] asdu);

    /**
     * Sends another master's interrogation command after the outstanding poll. One that covers the polled points
     * replaces the next poll, a broadcast that of every common address. At most one waits for each common address; a later one replaces it.
     */
    void relayInterrogation(byte[] asdu);

    /**
     * Sends another master's deactivation of an interrogation. It returns false instead during a poll of the gateway, and unless the
     * outstation mirrors originator addresses: it may answer as for an activation, and that reply would count for a later poll.
     */
    boolean tryRelayDeactivation(byte[] asdu);

    /** Returns true if an interrogation of another master still waits for a poll to end. */
    boolean hasWaitingInterrogation();

    /** Returns true if a polled common address has not finished its reply to a relayed broadcast interrogation. */
    boolean isAwaitingBroadcastReply();
}
