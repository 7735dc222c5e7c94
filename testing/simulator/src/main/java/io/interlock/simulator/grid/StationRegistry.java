package io.interlock.simulator.grid;

import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.simulator.grid.PointCatalog.FieldPoint;
import io.interlock.simulator.link.GridToHost;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Routes messages to the host of each station, and keeps the conditions that outlast a restart of that host. */
final class StationRegistry {
    private final EventLoop loop;
    private final PointCatalog catalog;
    private final Function<String, List<GridToHost.Point>> startPreparer;
    private final Map<String, Registration> registrations = new LinkedHashMap<>();
    private final Set<HostConnection> hosts = new LinkedHashSet<>();
    private int noiseRate;
    private long sentUpdateCount;

    private static final class Registration {
        @Nullable
        HostConnection host;

        int indexInHost;
        boolean isSilent;
        int lagMs;
        /** Not null while the station is down. */
        @Nullable
        Cancellable startTimer;
    }

    /** {@code startPreparer} is called with the id of a station that starts, and returns its current points. */
    StationRegistry(EventLoop loop, PointCatalog catalog, Function<String, List<GridToHost.Point>> startPreparer) {
        this.loop = loop;
        this.catalog = catalog;
        this.startPreparer = startPreparer;
        catalog.getStationIds().forEach(id -> registrations.put(id, new Registration()));
    }

    void attachHost(HostConnection host, List<String> stationIds) {
        List<Registration> attached =
                stationIds.stream().map(this::getRegistration).toList();
        hosts.add(host);
        for (int index = 0; index < attached.size(); index++) {
            Registration registration = attached.get(index);
            if (registration.host != null) {
                registration.host.close("station \"" + stationIds.get(index) + "\" was attached again");
            }
            registration.host = host;
            registration.indexInHost = index;
            if (registration.startTimer == null) {
                startStation(stationIds.get(index));
            }
        }
    }

    void detachHost(HostConnection host) {
        hosts.remove(host);
        for (Registration registration : registrations.values()) {
            if (host.equals(registration.host)) {
                registration.host = null;
            }
        }
    }

    void publishValue(FieldPoint point, int value) {
        publishValue(point.station(), point.indexInStation(), value);
    }

    void publishValue(String stationId, int indexInStation, int value) {
        Registration registration = getRegistration(stationId);
        if (registration.host != null) {
            registration.host.queueChange(registration.indexInHost, indexInStation, value);
        }
    }

    /** Sends the message that {@code messageFactory} builds from the index of the station in its host, if it has one. */
    void sendToStation(String stationId, IntFunction<GridToHost> messageFactory) {
        Registration registration = getRegistration(stationId);
        if (registration.host != null) {
            registration.host.send(messageFactory.apply(registration.indexInHost));
        }
    }

    void updateStation(String stationId, StationUpdate update) {
        Registration registration = getRegistration(stationId);
        registration.isSilent = Objects.requireNonNullElse(update.silent(), registration.isSilent);
        registration.lagMs = Objects.requireNonNullElse(update.lagMs(), registration.lagMs);
        sendConditions(stationId);
    }

    void restartStation(String stationId, int downtimeMs) {
        Registration registration = getRegistration(stationId);
        if (registration.startTimer != null) {
            registration.startTimer.cancel();
        }
        sendToStation(stationId, GridToHost.Stop::new);
        registration.startTimer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(downtimeMs), () -> {
            registration.startTimer = null;
            startStation(stationId);
        });
    }

    /** Divides {@code updatesPerSecond} among the stations in proportion to their point counts. */
    void setNoiseRate(int updatesPerSecond) {
        noiseRate = updatesPerSecond;
        registrations.keySet().forEach(this::sendConditions);
    }

    CompletableFuture<Boolean> awaitStation(String stationId) {
        HostConnection host = getRegistration(stationId).host;
        return host == null ? CompletableFuture.completedFuture(false) : host.sendBarrier();
    }

    CompletableFuture<Void> awaitConnectedHosts() {
        return CompletableFuture.allOf(
                hosts.stream().map(HostConnection::sendBarrier).toArray(CompletableFuture<?>[]::new));
    }

    void countSentUpdates(long updateCount) {
        sentUpdateCount += updateCount;
    }

    /** Returns the count as of the last barrier of each host. */
    long getSentUpdateCount() {
        return sentUpdateCount;
    }

    private void startStation(String stationId) {
        sendToStation(
                stationId,
                index -> new GridToHost.Start(index, startPreparer.apply(stationId), getConditions(stationId)));
    }

    private void sendConditions(String stationId) {
        sendToStation(stationId, index -> new GridToHost.SetConditions(index, getConditions(stationId)));
    }

    private GridToHost.Conditions getConditions(String stationId) {
        Registration registration = getRegistration(stationId);
        double share = (double) catalog.getPoints(stationId).size() / Math.max(1, catalog.getPointCount());
        return new GridToHost.Conditions(registration.isSilent, registration.lagMs, noiseRate * share);
    }

    private Registration getRegistration(String stationId) {
        return PointCatalog.getElement(registrations, "station", stationId);
    }
}
