package io.interlock.gateway.stationlink;

import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.StationDriver;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.transport.Cancellable;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Network;
import java.util.function.Function;

/** Accepts the Protobuf station link at {@code address}, and other gateways through {@code peerHandlerFactory}. */
public record StationLinkDriver(
        Network network,
        String address,
        long probeIntervalNs,
        Function<EventLoop, ConnectionHandler> peerHandlerFactory)
        implements StationDriver {
    @Override
    public Cancellable start(DriverContext context) {
        LinkLimiter limiter = new LinkLimiter();
        return network.listen(
                context.loops(),
                address,
                Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES),
                loop -> new RoleDispatcher(
                        new StationLinkSession(context, loop, probeIntervalNs, limiter),
                        () -> peerHandlerFactory.apply(loop)));
    }
}
