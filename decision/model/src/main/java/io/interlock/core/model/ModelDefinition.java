package io.interlock.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of a model file, before validation. */
public record ModelDefinition(
        int format,
        List<Station> stations,
        List<Node> nodes,
        List<Switch> switches,
        List<Branch> lines,
        List<Branch> transformers,
        List<Source> sources,
        List<Load> loads,
        List<VoltageSensor> voltageSensors) {
    public static final int FORMAT = 1;

    /** A substation: the unit of telemetry and of operator authority. */
    public record Station(String id, @Nullable String name) {}

    /** A connectivity node. */
    public record Node(String id, @Nullable String name, String station, double nominalKv) {}

    /** A switching device. An earthing switch has no {@code node2}. No verdict depends on {@code normalPosition}. */
    public record Switch(
            String id,
            @Nullable String name,
            String station,
            SwitchKind kind,
            String node1,
            @Nullable String node2,
            Position normalPosition,
            boolean synchroCheck) {}

    /** A line or a transformer with two or more ends. */
    public record Branch(String id, @Nullable String name, List<String> nodes) {}

    /** An infeed that always counts as live. Sources with the same {@code externalNetwork} are synchronous. */
    public record Source(
            String id,
            @Nullable String name,
            String node,
            @Nullable String externalNetwork) {}

    /** A consumer, which can back-feed. */
    public record Load(String id, @Nullable String name, String node) {}

    /** A voltage measurement, reported by the station of its node. */
    public record VoltageSensor(String id, @Nullable String name, String node) {}
}
