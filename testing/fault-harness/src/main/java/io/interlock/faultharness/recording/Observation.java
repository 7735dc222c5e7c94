package io.interlock.faultharness.recording;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** One line of the harness's record. Times are {@link System#nanoTime}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Observation.Start.class, name = "start"),
    @JsonSubTypes.Type(value = Exchange.class, name = "exchange"),
    @JsonSubTypes.Type(value = ScadaCommand.class, name = "scadaCommand"),
    @JsonSubTypes.Type(value = Observation.HealedFault.class, name = "fault"),
    @JsonSubTypes.Type(value = Observation.TelemetryDelay.class, name = "telemetryDelay"),
    @JsonSubTypes.Type(value = Observation.ModelChange.class, name = "modelChange"),
    @JsonSubTypes.Type(value = Observation.ProcessFailure.class, name = "processFailure"),
    @JsonSubTypes.Type(value = Observation.Audit.class, name = "audit")
})
public sealed interface Observation
        permits Observation.Start,
                Exchange,
                ScadaCommand,
                Observation.HealedFault,
                Observation.TelemetryDelay,
                Observation.ModelChange,
                Observation.ProcessFailure,
                Observation.Audit {
    int FORMAT = 1;

    /** The first line. {@code fieldDirectory} holds the simulator's records, relative to the record directory. */
    record Start(int format, long timeNs, String fieldDirectory) implements Observation {}

    /** A fault that the harness injected, while nobody else injected any. */
    record HealedFault(String description, long startNs, long healedNs) implements Observation {}

    /**
     * What {@code station} (null for all) sent from {@code startNs} on reached no replica before {@code delayMs} had
     * passed or {@code endNs} had come.
     */
    record TelemetryDelay(@Nullable String station, long startNs, long endNs, long delayMs) implements Observation {}

    /** A model that changes the section of {@code node} was activated between the two times. */
    record ModelChange(String node, long startNs, long endNs) implements Observation {}

    /** A process exited by itself, or did not become ready. */
    record ProcessFailure(String description) implements Observation {}

    /** The result of {@code interlock audit verify}. */
    record Audit(String replica, int exitCode, String output) implements Observation {}
}
