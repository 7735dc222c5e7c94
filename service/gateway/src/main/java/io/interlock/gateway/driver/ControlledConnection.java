package io.interlock.gateway.driver;

/** An open connection to an outstation, as its {@link ConnectionController} uses it on its event loop. */
public interface ControlledConnection {
    /** Starts data transfer and polls, unless they have started. */
    void startTransfer();

    long getEpoch();

    /** Returns the clock of the command deadlines in this epoch. */
    long getStationClockMs();

    /** Returns true if the outstation may be unable to send, because the gateway withholds an acknowledgement. */
    boolean isAcknowledgementDue();

    /** Returns true if the connection sends no polls yet, because the gateway has no catalog. */
    boolean isAwaitingCatalog();

    /** Returns true if the connection sends no polls yet, because the outstation may still repeat old replies, and is responsive. */
    boolean isAwaitingRepetitions();

    void close(String reason);
}
