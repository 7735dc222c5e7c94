package io.interlock.gateway.relay;

/** One message between a SCADA and an outstation, in their own protocol. */
public interface RelayFrame {
    byte[] getBytes();

    /** Returns at least 1. */
    int countObjects();

    /** Returns the address of the outstation whose events the SCADA acknowledges separately from those of the others. */
    default int getAcknowledgementAddress() {
        return 0;
    }
}
