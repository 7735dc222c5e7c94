package io.interlock.gateway.driver;

import io.interlock.transport.Cancellable;

/** A station protocol. It creates a {@link DriverSession} for each connection, which feeds a station stream. */
public interface StationDriver {
    /** Starts to accept or dial connections, until the result is cancelled. */
    Cancellable start(DriverContext context);
}
