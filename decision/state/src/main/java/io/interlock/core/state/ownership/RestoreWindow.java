package io.interlock.core.state.ownership;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.StationStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The commands that the latest restore may have lost. A standard protocol cannot list pending commands, so every switch of such a station
 * is pending until its operating window ends, unless both gateways have listed theirs. Times count from the restore.
 *
 * @param originMs the log time of the restore, plus all later jumps, which prove no elapsed time
 */
public record RestoreWindow(long originMs, Map<String, Listing> listingsByStation) {
    /** The backup may be older than a gateway, so fewer lists prove nothing. */
    private static final int MIN_GATEWAY_COUNT = 2;

    private static final Listing EMPTY = new Listing(List.of(), Long.MIN_VALUE, Map.of(), List.of(), null);

    /**
     * What the gateways of one station have listed.
     *
     * @param unknownUntilMs until when one of them may have received a command that it has forgotten; at most 0
     * @param pendingDevices those that the station's last full readings were given; null before the first
     */
    public record Listing(
            List<String> gateways,
            long unknownUntilMs,
            Map<String, Long> commandEndsMsByDevice,
            List<String> synchronizedDevices,
            @Nullable List<String> pendingDevices) {}

    public RestoreWindow {
        listingsByStation = TreePMap.from(listingsByStation);
    }

    RestoreWindow shiftOrigin(long jumpMs) {
        return new RestoreWindow(originMs + jumpMs, listingsByStation);
    }

    /** A delay of {@code record} only prolongs the wait. The list of a later process of {@code gateway} adds nothing. */
    RestoreWindow addCommands(String station, String gateway, StreamRecord.OpenCommands record, long logTimeMs) {
        Listing listing = getListing(station);
        if (listing.gateways().contains(gateway)) {
            return this;
        }
        long elapsedMs = logTimeMs - originMs;
        Map<String, Long> commandEndsMs = new TreeMap<>(listing.commandEndsMsByDevice());
        record.remainingMsByDevice()
                .forEach((device, remainingMs) -> commandEndsMs.merge(device, elapsedMs + remainingMs, Math::max));
        return withListing(
                station,
                new Listing(
                        mergeIds(listing.gateways(), List.of(gateway)),
                        Math.max(listing.unknownUntilMs(), Math.min(0, elapsedMs - record.uptimeMs())),
                        commandEndsMs,
                        mergeIds(listing.synchronizedDevices(), record.synchronizedDevices()),
                        listing.pendingDevices()));
    }

    RestoreWindow withPendingDevices(String station, List<String> devices) {
        Listing listing = getListing(station);
        return withListing(
                station,
                new Listing(
                        listing.gateways(),
                        listing.unknownUntilMs(),
                        listing.commandEndsMsByDevice(),
                        listing.synchronizedDevices(),
                        devices));
    }

    /** Returns true if new full readings of {@code station} would release a switch. */
    public boolean hasEndedCommand(String station, Set<String> gateways, NetworkTables tables) {
        List<String> pendingDevices = getListing(station).pendingDevices();
        return pendingDevices != null
                && listPendingDevices(station, gateways, tables).size() < pendingDevices.size();
    }

    /** Returns the switches that a lost command could still move at the watermark of {@code station}, which {@code gateways} serve. */
    List<String> listPendingDevices(String station, Set<String> gateways, NetworkTables tables) {
        Listing listing = getListing(station);
        if (listing.pendingDevices() != null && listing.pendingDevices().isEmpty()) {
            return List.of();
        }
        GridModel model = tables.grid().getModel();
        int stationIndex = model.getStations().requireIndex(station);
        StationStream stream = tables.stations().getStream(stationIndex);
        long elapsedMs =
                stream.watermark() == null ? 0 : Math.max(0, stream.watermark().logTimeMs() - originMs);
        boolean isComplete = listing.gateways().size() >= MIN_GATEWAY_COUNT
                && listing.gateways().containsAll(gateways);
        long lastAcceptanceMs = (isComplete ? listing.unknownUntilMs() : 0)
                + OperatingTimes.DELIVERY_WINDOW_MS
                + stream.maxCommandDelayMs();
        List<String> devices = new ArrayList<>();
        for (int point : model.getStationPoints(stationIndex)) {
            String device = model.getPoints().getId(point);
            if (!model.isSwitch(point)
                    || (listing.pendingDevices() != null
                            && !listing.pendingDevices().contains(device))) {
                continue;
            }
            SwitchKind kind = model.getSwitchKind(point);
            boolean maySynchronize = (listing.gateways().isEmpty()
                            ? kind == SwitchKind.BREAKER
                            : listing.synchronizedDevices().contains(device))
                    && tables.stations().getReported(point) != Reading.CLOSED;
            long endMs = Math.max(
                    lastAcceptanceMs + OperatingTimes.computeOperatingTimeMs(kind, maySynchronize),
                    listing.commandEndsMsByDevice().getOrDefault(device, Long.MIN_VALUE));
            if (elapsedMs <= endMs) {
                devices.add(device);
            }
        }
        return devices;
    }

    static List<String> mergeIds(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream())
                .distinct()
                .sorted()
                .toList();
    }

    private Listing getListing(String station) {
        return requireNonNullElse(listingsByStation.get(station), EMPTY);
    }

    private RestoreWindow withListing(String station, Listing listing) {
        return new RestoreWindow(originMs, TreePMap.from(listingsByStation).plus(station, listing));
    }
}
