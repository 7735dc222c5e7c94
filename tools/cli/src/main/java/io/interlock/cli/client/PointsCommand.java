package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.PointStatus;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.StationCommissioning;
import io.interlock.protocol.http.SearchHit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows and verifies points. */
@AutoService(Subcommand.class)
@Command(
        name = "points",
        description = "Show the commissioning progress of the IEC 104 and DNP3 stations, or show or verify points.")
public final class PointsCommand extends ClientCommand {
    private static final Table<StationCommissioning> STATIONS = new Table<StationCommissioning>()
            .addColumn("STATION", StationCommissioning::station)
            .addColumn("MODE", station -> station.shadow() ? "shadow" : "enforcing")
            .addColumn("PROXIED", StationCommissioning::proxied)
            .addColumn("REQUIRE VERIFIED", StationCommissioning::requireVerified)
            .addColumn("VERIFIED", station -> station.verifiedCount() + "/" + station.pointCount())
            .addColumn("SIGNED ONCE", StationCommissioning::signedCount)
            .addColumn("SUSPECTED", StationCommissioning::suspectedCount)
            .addColumn("UNLISTED", StationCommissioning::unlistedCount);
    private static final Table<PointVerification> POINTS = new Table<PointVerification>()
            .addColumn("POINT", PointVerification::id)
            .addColumn("VERIFIED", PointVerification::verified)
            .addColumn("SUSPECTED", PointVerification::suspected)
            .addColumn(
                    "SIGNED BY",
                    point -> (point.verified() && point.signedBy().isEmpty()) ? "(relayed command)" : point.signedBy());
    private static final Table<PointStatus> STATUS = new Table<PointStatus>()
            .addColumn("POINT", PointStatus::id)
            .addColumn(
                    "READING",
                    point -> point.ignoredReading() == null
                            ? point.reading()
                            : "OUT OF SERVICE (ignored: " + point.ignoredReading() + ")")
            .addColumn("LAST KNOWN", point -> describeLastKnown(point.lastKnown()))
            .addColumn("VERIFIED", PointStatus::verified)
            .addColumn("SUSPECTED", PointStatus::suspected);

    @Override
    public Integer call() {
        return printReply(session -> session.getSupervision().listCommissioning(), PointsCommand::formatProgress);
    }

    @Command(name = "list", description = "List the verification of each point of a station.")
    int listPoints(@Parameters(paramLabel = "STATION") String station) {
        return printTable(
                session -> session.getSupervision()
                        .getCommissioning(names.getId(SearchHit.Kind.STATION, station))
                        .thenApply(StationCommissioning::points),
                POINTS);
    }

    @Command(
            name = "show",
            description = "Show the reading of a switch or sensor and, if it is unknown, the last known value.")
    int showPoint(@Parameters(paramLabel = "POINT") String pointId) {
        return printRow(session -> session.getSupervision().getPoint(pointId), STATUS);
    }

    @Command(
            name = "verify",
            description = "Attest the addresses of a point. A second operator's attestation verifies it.")
    int verifyPoint(@Parameters(paramLabel = "POINT") String pointId, @Mixin Justification justification) {
        return printRow(session -> session.getSupervision().verifyPoint(pointId, justification.text), POINTS);
    }

    @Command(name = "verify-station", description = "Attest the addresses of every listed point of a station.")
    int verifyStation(@Parameters(paramLabel = "STATION") String station, @Mixin Justification justification) {
        return printRow(
                session -> session.getSupervision()
                        .verifyStation(names.getId(SearchHit.Kind.STATION, station), justification.text),
                STATIONS);
    }

    private static Stream<String> formatProgress(List<StationCommissioning> stations) {
        String total = "%d of %d points are verified; %d of %d stations are complete."
                .formatted(
                        stations.stream()
                                .mapToLong(StationCommissioning::verifiedCount)
                                .sum(),
                        stations.stream()
                                .mapToLong(StationCommissioning::pointCount)
                                .sum(),
                        stations.stream()
                                .filter(station -> station.verifiedCount() == station.pointCount())
                                .count(),
                        stations.size());
        return Stream.concat(STATIONS.formatRows(stations), Stream.of(total));
    }

    private static @Nullable String describeLastKnown(@Nullable LastKnownValue lastKnown) {
        if (lastKnown == null) {
            return null;
        }
        return "was " + lastKnown.value()
                + (lastKnown.ageMs() == null ? "" : " " + Math.ceilDiv(lastKnown.ageMs(), 1_000) + " s ago");
    }
}
