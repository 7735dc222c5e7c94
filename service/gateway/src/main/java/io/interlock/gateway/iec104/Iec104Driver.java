package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.StationDriver;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Dials IEC 60870-5-104 stations as their controlling station.
 *
 * @param random the source of epochs, shared by all event loops
 * @param wallClock used only for the time tags of commands and clock synchronization
 */
public record Iec104Driver(
        List<Outstation> outstations,
        Network tlsNetwork,
        Network plainNetwork,
        long interrogationIntervalNs,
        RandomGenerator random,
        InstantSource wallClock,
        ConnectionListener.Factory listenerFactory)
        implements StationDriver {
    @Override
    public Cancellable start(DriverContext context) {
        List<StationDialer> dialers = new ArrayList<>();
        for (Outstation outstation : outstations) {
            EventLoop loop =
                    context.loops().get(dialers.size() % context.loops().size());
            StationDialer dialer = new StationDialer(
                    context,
                    loop,
                    this,
                    outstation,
                    (outstation.getSettings().plaintext() ? plainNetwork : tlsNetwork)
                            .withDialOptions(outstation.createDialOptions()));
            dialers.add(dialer);
            dialer.scheduleAttempt();
        }
        return () -> dialers.forEach(StationDialer::cancel);
    }
}
