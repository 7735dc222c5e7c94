package io.interlock.gateway.dnp3;

import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.OutstationSession;
import io.interlock.gateway.driver.SessionFactory;
import io.interlock.transport.Framing;

/** Creates the DNP3 connections to one outstation. */
public record Dnp3SessionFactory(
        OutstationContext context,
        Dnp3Outstation outstation,
        ConnectionController<? super Dnp3Channel> controller,
        Dnp3Observer observer)
        implements SessionFactory {
    public static final Framing FRAMING = Framing.ofRawStream(FragmentChannel.MAX_FRAGMENT_BYTES);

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
        return FRAMING;
    }

    @Override
    public OutstationSession createSession() {
        return new Dnp3Connection(this);
    }
}
