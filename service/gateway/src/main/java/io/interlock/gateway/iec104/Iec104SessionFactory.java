package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.OutstationSession;
import io.interlock.gateway.driver.SessionFactory;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Framing;
import org.jspecify.annotations.Nullable;

/** Creates the IEC 60870-5-104 connections to one outstation. */
public final class Iec104SessionFactory implements SessionFactory {
    private final OutstationContext context;
    private final Outstation outstation;
    private final ConnectionController<? super StationChannel> controller;
    private final AsduObserver observer;
    private @Nullable Iec104Connection latestSession;

    public Iec104SessionFactory(
            OutstationContext context,
            Outstation outstation,
            ConnectionController<? super StationChannel> controller,
            AsduObserver observer) {
        this.context = context;
        this.outstation = outstation;
        this.controller = controller;
        this.observer = observer;
    }

    @Override
    public OutstationContext getContext() {
        return context;
    }

    @Override
    public ConnectionController<?> getController() {
        return controller;
    }

    @Override
    public Framing getFraming() {
        return LinkLayer.FRAMING;
    }

    @Override
    public OutstationSession createSession() {
        latestSession = new Iec104Connection(
                context, outstation, controller, observer, latestSession != null && latestSession.hasSurplusResponse());
        return latestSession;
    }
}
