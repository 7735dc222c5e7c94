package io.interlock.simulator.station;

import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.link.HostToGrid;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Reconnector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs stations on one event loop while it is connected to the grid. It reads no model: the grid sends each station
 * its points. Without the grid, the stations are stopped, because their readings could no longer be true.
 */
public final class StationHost implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(StationHost.class);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final SimulatorEnvironment environment;
    private final List<String> stationIds;
    private final Function<Station, ProtocolDriver> driverFactory;
    private final @Nullable Station[] stations;
    private @Nullable GridLink gridLink;
    private String lastCloseReason = "";

    private StationHost(
            SimulatorEnvironment environment,
            List<String> stationIds,
            Function<Station, ProtocolDriver> driverFactory) {
        this.environment = environment;
        this.stationIds = stationIds;
        this.driverFactory = driverFactory;
        stations = new Station[stationIds.size()];
    }

    /** Connects to the grid. {@code driverFactory} is called each time that a station starts. */
    public static Cancellable start(
            SimulatorEnvironment environment,
            List<String> stationIds,
            Function<Station, ProtocolDriver> driverFactory) {
        return Reconnector.start(
                environment.network(),
                environment.loop(),
                environment.gridAddress(),
                SimulatorEnvironment.IDENTITY,
                GridToHost.FRAMING,
                RETRY_DELAY_NS,
                new StationHost(environment, stationIds, driverFactory));
    }

    @Override
    public void onOpen(Connection connection) {
        gridLink = new GridLink(environment.loop(), connection);
        gridLink.send(new HostToGrid.Attach(stationIds));
    }

    @Override
    public void onFrame(byte[] payload) {
        GridLink link = Objects.requireNonNull(gridLink);
        switch (BinaryCodec.decode(payload, GridToHost.class)) {
            case GridToHost.Start start -> {
                int index = start.stationIndex();
                stopStation(index);
                stations[index] = new Station(stationIds.get(index), start, environment, link, driverFactory);
            }
            case GridToHost.Stop stop -> stopStation(stop.stationIndex());
            case GridToHost.SetConditions update ->
                applyIfRunning(update.stationIndex(), station -> station.setConditions(update.conditions()));
            case GridToHost.DropLinks drop ->
                applyIfRunning(
                        drop.stationIndex(), station -> station.getDriver().dropLinks(drop.gateway()));
            case GridToHost.OperationEnded end ->
                applyIfRunning(
                        end.stationIndex(),
                        station -> station.getDriver().onOperationEnded(end.permitId(), end.hasMoved(), end.detail()));
            case GridToHost.Changes changes -> applyChanges(changes.triples());
            case GridToHost.Barrier() -> link.replyToBarrier();
            case GridToHost.BarrierReply() -> link.onBarrierReply();
        }
    }

    @Override
    public void onClose(String reason) {
        if (!reason.equals(lastCloseReason)) {
            LOGGER.info("No link to the grid process at {}: {}", environment.gridAddress(), reason);
        }
        lastCloseReason = reason;
        gridLink = null;
        for (int index = 0; index < stations.length; index++) {
            stopStation(index);
        }
    }

    private void applyChanges(int[] triples) {
        for (int offset = 0; offset < triples.length; offset += 3) {
            Station station = stations[triples[offset]];
            if (station != null) {
                station.applyChange(triples[offset + 1], triples[offset + 2]);
            }
        }
        for (int offset = 0; offset < triples.length; offset += 3) {
            applyIfRunning(triples[offset], Station::flushUpdates);
        }
    }

    private void stopStation(int index) {
        applyIfRunning(index, Station::stop);
        stations[index] = null;
    }

    private void applyIfRunning(int index, Consumer<Station> action) {
        Station station = stations[index];
        if (station != null) {
            action.accept(station);
        }
    }
}
