package io.interlock.gateway.iec104;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** Observes the successive connections to one {@link Outstation}. The methods run on the connection's event loop. */
public interface ConnectionListener {
    /** Creates the listeners of each outstation. */
    interface Factory {
        Listeners createListeners(Outstation outstation, DriverContext context, EventLoop loop);
    }

    /** What controls the connections to one outstation, and what interprets their data. */
    record Listeners(ConnectionListener controller, OutstationListener interpreter) {}

    /** Returns false while a new connection would evict that of another gateway. The dialer then asks again. */
    default boolean tryStartDialing() {
        return true;
    }

    /** Until {@link StationChannel#startTransfer}, the connection carries only test frames. */
    default void onConnect(StationChannel channel) {
        channel.startTransfer();
    }

    /** The outstation has confirmed STARTDT. */
    default void onStart() {}

    /** Receives every ASDU. {@code isOwnResponse} is true if it answers a request that the gateway originated. */
    default void onAsdu(byte[] asdu, boolean isOwnResponse) {}

    /** Receives each delivery for this connection's epoch that may come from a SCADA, and returns its frames if it does. */
    default @Nullable CommandFrames onCommand(FieldCommand command) {
        return null;
    }

    default void onClose(boolean isClosedByStation) {}
}
