package io.interlock.gateway.dnp3;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.ObjectBlock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Observes the successive connections to one {@link Dnp3Outstation}. The methods run on the connection's event loop. */
public interface Dnp3Observer {
    Dnp3Observer NONE = new Dnp3Observer() {};

    /** The control that a SCADA has sent for a switch: one relay control with its object header. Its listener gets the response to the operate, or one that rejects the select. */
    record ScadaControl(byte[] objects, boolean isDirect, Consumer<ApplicationFragment> responseListener) {}

    /** Receives each new fragment, solicited or not. The records that it appends are durable before the fragment is confirmed. */
    default void onFragment(int outstationAddress, ApplicationFragment fragment, List<ObjectBlock> blocks) {}

    /** Receives each delivery for this connection's epoch that may come from a SCADA, and returns its control if it does. */
    default @Nullable ScadaControl onCommand(FieldCommand command) {
        return null;
    }
}
