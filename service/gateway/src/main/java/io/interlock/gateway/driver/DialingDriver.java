package io.interlock.gateway.driver;

import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Dials the outstations of one protocol, and spreads them over the event loops. */
public record DialingDriver<O extends DialedOutstation>(
        List<O> outstations, DriverEnvironment environment, SessionFactoryProvider<O> provider)
        implements StationDriver {
    /** Creates the listeners of one outstation, and the factory of its sessions. */
    public interface SessionFactoryProvider<O> {
        SessionFactory createSessionFactory(O outstation, DriverContext context, EventLoop loop);
    }

    @Override
    public Cancellable start(DriverContext context) {
        List<StationDialer> dialers = new ArrayList<>();
        for (O outstation : outstations) {
            EventLoop loop =
                    context.loops().get(dialers.size() % context.loops().size());
            dialers.add(new StationDialer(provider.createSessionFactory(outstation, context, loop)));
            dialers.getLast().scheduleAttempt();
        }
        return () -> dialers.forEach(StationDialer::cancel);
    }
}
