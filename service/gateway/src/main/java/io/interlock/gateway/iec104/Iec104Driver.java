package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.StationDriver;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Dials IEC 60870-5-104 stations as their controlling station.
 *
 * @param random the source of epochs, shared by all event loops
 * @param wallClock used only for the time tags of commands
 */
public record Iec104Driver(
        List<Station> stations,
        LinkParameters linkParameters,
        long interrogationIntervalNs,
        RandomGenerator random,
        InstantSource wallClock)
        implements StationDriver {
    /** A station at {@code socketAddress} ({@code host:port}) on {@code network}. */
    public record Station(Network network, String socketAddress, StationAddresses addresses, ZoneId timeZone) {}

    @Override
    public Cancellable start(DriverContext context) {
        List<StationDialer> dialers = new ArrayList<>();
        for (Station station : stations) {
            EventLoop loop =
                    context.loops().get(dialers.size() % context.loops().size());
            StationDialer dialer = new StationDialer(context, loop, this, station);
            dialers.add(dialer);
            dialer.scheduleAttempt();
        }
        return () -> dialers.forEach(StationDialer::cancel);
    }
}
