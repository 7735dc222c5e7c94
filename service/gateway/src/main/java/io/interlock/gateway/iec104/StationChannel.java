package io.interlock.gateway.iec104;

/** An open connection to an {@link Outstation}, as its {@link ConnectionListener} uses it on its event loop. */
public interface StationChannel {
    /** Sends STARTDT, unless it was sent before. */
    void startTransfer();

    long getEpoch();

    /** Returns the clock of the command deadlines in this epoch. */
    long getStationClockMs();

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

    /** Returns true if the outstation may be unable to send, because the gateway withholds an acknowledgement. */
    boolean isAcknowledgementDue();

    /** Returns true if the connection sends no polls yet, because the gateway has no catalog. */
    boolean isAwaitingCatalog();

    /** Returns true if the connection sends no polls yet, because the outstation may still repeat old ASDUs, and is responsive. */
    boolean isAwaitingRepetitions();

    void close(String reason);
}
