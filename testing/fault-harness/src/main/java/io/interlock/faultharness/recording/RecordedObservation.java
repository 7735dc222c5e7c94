package io.interlock.faultharness.recording;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of the harness's record. Times are {@link System#nanoTime}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = RecordedObservation.Start.class, name = "start"),
    @JsonSubTypes.Type(value = RecordedExchange.class, name = "exchange"),
    @JsonSubTypes.Type(value = ScadaCommand.class, name = "scadaCommand"),
    @JsonSubTypes.Type(value = RecordedObservation.HealedFault.class, name = "fault"),
    @JsonSubTypes.Type(value = RecordedObservation.ExternalFault.class, name = "externalFault"),
    @JsonSubTypes.Type(value = RecordedObservation.TelemetryDelay.class, name = "telemetryDelay"),
    @JsonSubTypes.Type(value = RecordedObservation.Storm.class, name = "storm"),
    @JsonSubTypes.Type(value = RecordedObservation.LinkSample.class, name = "linkSample"),
    @JsonSubTypes.Type(value = RecordedObservation.GatewayChange.class, name = "gatewayChange"),
    @JsonSubTypes.Type(value = RecordedObservation.ModelChange.class, name = "modelChange"),
    @JsonSubTypes.Type(value = RecordedObservation.IdExchange.class, name = "idExchange"),
    @JsonSubTypes.Type(value = RecordedObservation.Trip.class, name = "trip"),
    @JsonSubTypes.Type(value = RecordedObservation.ProcessFailure.class, name = "processFailure"),
    @JsonSubTypes.Type(value = RecordedObservation.Audit.class, name = "audit")
})
public sealed interface RecordedObservation
        permits RecordedObservation.Start,
                RecordedExchange,
                ScadaCommand,
                RecordedObservation.HealedFault,
                RecordedObservation.ExternalFault,
                RecordedObservation.TelemetryDelay,
                RecordedObservation.Storm,
                RecordedObservation.LinkSample,
                RecordedObservation.GatewayChange,
                RecordedObservation.ModelChange,
                RecordedObservation.IdExchange,
                RecordedObservation.Trip,
                RecordedObservation.ProcessFailure,
                RecordedObservation.Audit {
    int FORMAT = 1;

    /** The first line. {@code fieldDirectory} holds the simulator's records, relative to the record directory. */
    record Start(int format, long timeNs, String fieldDirectory) implements RecordedObservation {}

    /**
     * A fault that the harness injected, while nobody else injected any.
     *
     * @param allowsDelay whether it is a partition, the loss of a majority or overload
     */
    record HealedFault(String description, long startNs, long healedNs, boolean allowsDelay)
            implements RecordedObservation {}

    /** A fault that the user injected into an attached cluster. It excuses no late answer. */
    record ExternalFault(long startNs, long healedNs) implements RecordedObservation {}

    /** Breakers trip throughout the run, and up to {@code silentStationCount} stations are not fresh without any fault. */
    record Storm(int silentStationCount) implements RecordedObservation {}

    /**
     * The stations that {@code GET /v1/links} did not report as fresh with an age of at most {@link #MAX_AGE_MS}.
     *
     * @param lateAgesMs the ages above that limit, by station; empty in a record that lacks them
     */
    record LinkSample(
            long sendNs,
            long receiveNs,
            Set<String> lateStations,
            Set<String> staleStations,
            Map<String, Long> lateAgesMs)
            implements RecordedObservation {
        public static final long MAX_AGE_MS = 1_000;

        public LinkSample {
            lateAgesMs = Objects.requireNonNullElse(lateAgesMs, Map.of());
        }
    }

    /** The {@link LinkSample} sent at {@code sendNs} showed another active gateway of {@code station} than the previous one. */
    record GatewayChange(String station, long sendNs) implements RecordedObservation {}

    /**
     * What {@code station} (null for all) sent from {@code startNs} on reached no replica before {@code delayMs} had
     * passed or {@code endNs} had come.
     */
    record TelemetryDelay(@Nullable String station, long startNs, long endNs, long delayMs)
            implements RecordedObservation {}

    /** The recorded model plus a load at {@code node} was activated between the two times. */
    record ModelChange(String node, long startNs, long endNs) implements RecordedObservation {}

    /** A model in which two nodes or two lines have each other's ids was activated or rejected between the two times. */
    record IdExchange(String firstId, String secondId, boolean isActivated, long startNs, long endNs)
            implements RecordedObservation {}

    /** The harness tripped {@code device} between the two times, after the service had reported it closed. */
    record Trip(String device, long startNs, long endNs) implements RecordedObservation {}

    /** A process exited by itself, or did not become ready. */
    record ProcessFailure(String description) implements RecordedObservation {}

    /** The result of {@code interlock audit verify}. */
    record Audit(String replica, int exitCode, String output) implements RecordedObservation {}
}
