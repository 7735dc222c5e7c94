package io.interlock.gateway.driver;

import io.interlock.transport.Framing;

/** Creates a session in one protocol for each connection to one outstation. */
public interface SessionFactory {
    OutstationContext getContext();

    ConnectionController<?> getController();

    Framing getFraming();

    OutstationSession createSession();
}
