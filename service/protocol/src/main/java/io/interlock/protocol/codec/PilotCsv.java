package io.interlock.protocol.codec;

import io.interlock.core.api.Observation;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import java.time.Instant;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The spreadsheet forms of the results of shadow mode. */
public final class PilotCsv {
    public static final String OBSERVATION_HEADER = CsvRows.formatRow(
            "time", "station", "device", "action", "cause", "outcome", "networkVersion", "codes", "reasons");

    private PilotCsv() {}

    public static String formatObservation(Observation observation) {
        return CsvRows.formatRow(
                Instant.ofEpochMilli(observation.wallTimeMs()),
                observation.station(),
                observation.device(),
                observation.action(),
                observation.cause(),
                observation.outcome(),
                observation.networkVersion(),
                observation.reasons().stream()
                        .map(reason -> reason.code().name())
                        .distinct()
                        .collect(Collectors.joining(" ")),
                observation.reasons().stream().map(Reason::message).collect(Collectors.joining(" ")));
    }

    /** Returns a row for each station, with a column for each rule that would have refused an operation. */
    public static String formatReport(PilotReport report) {
        Set<ReasonCode> rules = report.total().operations().refusedByRule().keySet();
        StringBuilder text = new StringBuilder(formatRow(
                rules.stream(),
                "station",
                "operations",
                "refused",
                "overridable",
                "possibleTrips",
                "possibleTripsRefused",
                "unobserved",
                "shadowSeconds",
                "freshPercent",
                "interruptions"));
        for (PilotReport.Row row : report.stations()) {
            PilotReport.Tally operations = row.operations();
            text.append(formatRow(
                    rules.stream().map(rule -> operations.refusedByRule().getOrDefault(rule, 0L)),
                    String.valueOf(row.station()),
                    operations.observedCount(),
                    operations.refusedCount(),
                    operations.overridableCount(),
                    row.possibleTrips().observedCount(),
                    row.possibleTrips().refusedCount(),
                    row.unobservedCount(),
                    row.shadowMs() / 1_000,
                    row.computeFreshPercent(),
                    row.interruptionCount()));
        }
        return text.toString();
    }

    private static String formatRow(Stream<?> ruleCells, Object... firstCells) {
        return CsvRows.formatRow(Stream.concat(Stream.of(firstCells), ruleCells).toArray());
    }
}
