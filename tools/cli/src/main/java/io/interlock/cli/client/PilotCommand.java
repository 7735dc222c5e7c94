package io.interlock.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.FieldSupervision;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Observation;
import io.interlock.core.api.ObservationPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PilotReport;
import io.interlock.protocol.codec.PilotCsv;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the results of shadow mode. */
@AutoService(Subcommand.class)
@Command(name = "pilot", description = "Report what the service would have refused at the stations in shadow mode.")
public final class PilotCommand extends ClientCommand {
    private static final int EXPORT_PAGE_SIZE = 1_000;
    private static final Table<PilotReport.Row> STATIONS = new Table<PilotReport.Row>()
            .addColumn("STATION", row -> requireNonNullElse(row.station(), "(total)"))
            .addColumn("OPERATIONS", row -> row.operations().observedCount())
            .addColumn("REFUSED", row -> row.operations().refusedCount())
            .addColumn("OVERRIDABLE", row -> row.operations().overridableCount())
            .addColumn(
                    "POSSIBLE TRIPS",
                    row -> row.possibleTrips().observedCount() + " ("
                            + row.possibleTrips().refusedCount() + " refused)")
            .addColumn("UNOBSERVED", PilotReport.Row::unobservedCount)
            .addColumn("FRESH", row -> row.computeFreshPercent() + "%")
            .addColumn("INTERRUPTIONS", PilotReport.Row::interruptionCount)
            .addColumn(
                    "REFUSED BY",
                    row -> row.operations().refusedByRule().entrySet().stream()
                            .map(rule -> rule.getKey() + " " + rule.getValue())
                            .toList());
    private static final Table<Observation> OBSERVATIONS = new Table<Observation>()
            .addColumn("TIME", observation -> Instant.ofEpochMilli(observation.wallTimeMs()))
            .addColumn("DEVICE", Observation::device)
            .addColumn("ACTION", Observation::action)
            .addColumn("CAUSE", Observation::cause)
            .addColumn("OUTCOME", Observation::outcome)
            .addColumn(
                    "REASONS",
                    observation -> observation.reasons().stream()
                            .map(reason -> reason.code() + ": " + reason.message())
                            .collect(Collectors.joining(" ")));

    @Override
    public Integer call() {
        return printReply(
                session -> session.getSupervision().getPilotReport(),
                report -> STATIONS.formatRows(Stream.concat(report.stations().stream(), Stream.of(report.total()))
                        .toList()));
    }

    @Command(name = "observations", description = "List the verdicts on single movements, newest first.")
    int listObservations(
            @Mixin SwitchEventOptions options,
            @Option(names = "--refused", description = "Only refusals.") boolean isRefused) {
        Map<String, String> filters = options.createQuery()
                .addParameter("outcome", isRefused ? Outcome.REFUSED : null)
                .build();
        return printReply(
                session -> session.getSupervision().searchObservations(filters),
                page -> SwitchEventOptions.appendCursor(
                        OBSERVATIONS.formatRows(page.observations()), page.nextCursor()));
    }

    @Command(name = "export", description = "Write the report as CSV.")
    int exportReport(
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
                    Path file,
            @Option(names = "--observations", description = "Write a row for each observation instead of each station.")
                    boolean isDetailed) {
        return downloadFile(
                file,
                (session, output) -> isDetailed
                        ? CompletableFuture.runAsync(
                                () -> writeObservations(session.getSupervision(), output), Runnable::run)
                        : session.getSupervision().exportPilotReport(output));
    }

    private static void writeObservations(FieldSupervision supervision, OutputStream output) {
        try {
            output.write(PilotCsv.OBSERVATION_HEADER.getBytes(StandardCharsets.UTF_8));
            String cursor = null;
            do {
                ObservationPage page = supervision
                        .searchObservations(new QueryBuilder()
                                .addParameter("limit", EXPORT_PAGE_SIZE)
                                .addParameter("cursor", cursor)
                                .build())
                        .join();
                output.write(page.observations().stream()
                        .map(PilotCsv::formatObservation)
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.UTF_8));
                cursor = page.nextCursor();
            } while (cursor != null);
        } catch (IOException e) {
            throw new InvalidInputException("cannot write the observations: " + e, e);
        }
    }
}
