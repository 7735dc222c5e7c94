package io.interlock.gateway.iec104;

import io.interlock.core.api.telemetry.FieldCommand;
import org.jspecify.annotations.Nullable;

/** Observes the successive connections to one {@link Outstation}. The methods run on the connection's event loop. */
public interface AsduObserver {
    AsduObserver NONE = new AsduObserver() {};

    /** Receives every ASDU. {@code isOwnResponse} is true if it answers a request that the gateway originated. */
    default void onAsdu(byte[] asdu, boolean isOwnResponse) {}

    /** Receives each delivery for this connection's epoch that may come from a SCADA, and returns its frames if it does. */
    default @Nullable CommandFrames onCommand(FieldCommand command) {
        return null;
    }
}
