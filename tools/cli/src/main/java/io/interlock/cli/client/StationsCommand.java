package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.cli.probe.ProbeReport;
import io.interlock.client.Session;
import io.interlock.core.api.StationLink;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.StationColoring;
import io.interlock.protocol.http.StationPower;
import io.interlock.protocol.http.StationSummary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows the grid overview and the state of one station. */
@AutoService(Subcommand.class)
@Command(
        name = "stations",
        description = "List the stations, show one or its power, list the ages of their links, or measure a profile.")
public final class StationsCommand extends ClientCommand {
    static final Table<StationSummary> STATIONS = new Table<StationSummary>()
            .addColumn("STATION", StationSummary::id)
            .addColumn("NAME", StationSummary::name)
            .addColumn("LINK", StationSummary::link)
            .addColumn("ISLANDS", StationSummary::islands)
            .addColumn("UNKNOWN POINTS", StationSummary::unknownPointCount)
            .addColumn("UNSUPPLIED LOADS", StationSummary::unsuppliedLoadCount)
            .addColumn("UNKNOWN LOADS", StationSummary::unknownLoadCount);

    @Override
    public Integer call() {
        return printReply(
                Session::getOverview,
                overview -> Stream.concat(
                        STATIONS.formatRows(overview.stations()),
                        overview.stations().stream()
                                .flatMap(station -> formatProblems(station.id(), station.linkProblems()))));
    }

    @Command(name = "show", description = "Show the readings and colors of a station.")
    int showStation(@Parameters(paramLabel = "STATION") String station) {
        return printReply(
                session -> session.getStationColoring(names.getId(SearchHit.Kind.STATION, station)),
                StationsCommand::formatStation);
    }

    @Command(name = "power", description = "List the active power of a station, from each node into its equipment.")
    int listPower(@Parameters(paramLabel = "STATION") String station) {
        Table<StationPower.Point> table = new Table<StationPower.Point>()
                .addColumn("POINT", StationPower.Point::id)
                .addColumn("QUALITY", StationPower.Point::quality)
                .addColumn("MW", StationPower.Point::powerMw)
                .addColumn("DEADBAND", StationPower.Point::deadbandMw);
        return printReply(
                session -> session.getStationPower(names.getId(SearchHit.Kind.STATION, station)),
                power -> power.points().isEmpty()
                        ? Stream.of("Station " + power.station()
                                + " has no power point: the model has no ratingMw, or no equipment there.")
                        : table.formatRows(power.points()));
    }

    @Command(name = "links", description = "List the age and gateways of each link.")
    int listLinks() {
        return printTable(
                Session::listLinks,
                new Table<StationLink>()
                        .addColumn("STATION", StationLink::station)
                        .addColumn("STATUS", StationLink::status)
                        .addColumn("AGE (MS)", StationLink::ageMs)
                        .addColumn("GATEWAYS", StationLink::gateways)
                        .addColumn("ACTIVE", StationLink::activeGateway)
                        .addColumn(
                                "PROBLEMS",
                                link -> Stream.concat(formatQuarantine(link), link.problems().values().stream())
                                        .distinct()
                                        .toList()));
    }

    @Command(
            name = "probe",
            description =
                    "Measure eventQueue, maxCacheAgeMs and mirrorsOriginator of an IEC 104 or DNP3 station that no gateway serves. It sends no command.")
    int probeStation(@Mixin StationProbeOptions options) {
        int exitCode = options.hasNoCluster
                ? ExitCode.OK
                : runWithSession(session -> {
                    options.requireNoGateway(session);
                    return ExitCode.OK;
                });
        if (exitCode != ExitCode.OK) {
            return exitCode;
        }
        ProbeReport report = options.measureProfile(this::printDiagnostic);
        return printResult(report, StationProbeOptions::formatReport, report.isComplete());
    }

    static Stream<String> formatStation(StationColoring station) {
        List<String> lines = new ArrayList<>();
        lines.add("Station %s is %s at version %d"
                .formatted(station.station(), station.link().status(), station.networkVersion()));
        formatQuarantine(station.link()).map(text -> "Unknown: " + text).forEach(lines::add);
        formatProblems(station.station(), station.link().problems()).forEach(lines::add);
        lines.add("Readings:");
        station.readings().forEach((point, reading) -> lines.add("  %-18s %s".formatted(reading, point)));
        lines.add("Sections:");
        station.sections()
                .forEach(
                        (section, color) -> lines.add("  %-18s %s".formatted(TextFormats.formatColor(color), section)));
        return lines.stream();
    }

    private static Stream<String> formatQuarantine(StationLink link) {
        return Stream.ofNullable(link.quarantine())
                .map(quarantine -> quarantine.describeWait(
                        "its replies count from " + Instant.ofEpochMilli(quarantine.endWallTimeMs())));
    }

    private static Stream<String> formatProblems(String station, Map<String, String> problemsByGateway) {
        return problemsByGateway.entrySet().stream()
                .map(problem ->
                        "Station %s at gateway %s: %s".formatted(station, problem.getKey(), problem.getValue()));
    }
}
