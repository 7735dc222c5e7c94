package io.interlock.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.InvalidInputException;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.function.UnaryOperator;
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
    /** No grid has a higher voltage, so a greater {@code nominalKv} was given in volts. */
    public static final int MAX_NOMINAL_KV = 1500;

    /** No equipment has a higher power, so a greater one was given in kilowatts or watts. */
    public static final int MAX_POWER_MW = 100_000;

    /** Rejects nominal voltages in volts. Compiling does not, because a stored model must always open. */
    public ModelDefinition requireKilovolts() {
        for (Node node : nodes) {
            if (node.nominalKv() > MAX_NOMINAL_KV) {
                throw new InvalidInputException(
                        "invalid model: node '%s': nominalKv is %s, above the limit of %d; give it in kilovolts, not volts"
                                .formatted(node.id(), node.nominalKv(), MAX_NOMINAL_KV));
            }
        }
        return this;
    }

    /** Returns this model with each switch replaced by the result of {@code replacement}. */
    public ModelDefinition replaceSwitches(UnaryOperator<Switch> replacement) {
        return new ModelDefinition(
                format,
                stations,
                nodes,
                switches.stream().map(replacement).toList(),
                lines,
                transformers,
                sources,
                loads,
                voltageSensors);
    }

    /** A substation: the unit of telemetry and of operator authority. */
    public record Station(String id, @Nullable String name) {}

    /** A connectivity node. */
    public record Node(String id, @Nullable String name, String station, double nominalKv) {}

    /**
     * A switching device. An earthing switch has no {@code node2}. No verdict depends on {@code normalPosition}.
     *
     * @param kindUnconfirmed whether the export left open if this is an earthing switch, which forbids closing it
     * @param autoRecloseMs the longest time from a trip of this breaker to its automatic reclose, or null if it has none
     */
    public record Switch(
            String id,
            @Nullable String name,
            String station,
            SwitchKind kind,
            String node1,
            @Nullable String node2,
            Position normalPosition,
            boolean synchroCheck,

            @SinceLevel(2) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean kindUnconfirmed,

            @SinceLevel(5) @Nullable Integer autoRecloseMs) {
        public static final int MAX_AUTO_RECLOSE_MS = 600_000;

        /** The {@code autoRecloseMs} of a breaker at a line end whose setting is not known. It covers a delayed reclose. */
        public static final int DEFAULT_AUTO_RECLOSE_MS = 30_000;

        public Switch(
                String id,
                @Nullable String name,
                String station,
                SwitchKind kind,
                String node1,
                @Nullable String node2,
                Position normalPosition,
                boolean synchroCheck) {
            this(id, name, station, kind, node1, node2, normalPosition, synchroCheck, false, null);
        }

        public Switch withAutoReclose(@Nullable Integer delayMs) {
            return new Switch(
                    id, name, station, kind, node1, node2, normalPosition, synchroCheck, kindUnconfirmed, delayMs);
        }
    }

    /**
     * A line or a transformer with two or more ends. Reactances refer to the voltage of the first node.
     *
     * @param ends for a branch with more than two nodes, the leg of each in its star equivalent
     */
    public record Branch(
            String id,
            @Nullable String name,
            List<String> nodes,
            @SinceLevel(5) @Nullable Double reactanceOhm,
            @SinceLevel(5) @Nullable Double ratingMw,
            @SinceLevel(5) @Nullable List<BranchEnd> ends) {
        public Branch(String id, @Nullable String name, List<String> nodes) {
            this(id, name, nodes, null, null, null);
        }
    }

    /** One leg of a star equivalent. */
    public record BranchEnd(
            @Nullable Double reactanceOhm, @Nullable Double ratingMw) {}

    /**
     * An infeed. Sources with the same {@code externalNetwork} are synchronous.
     *
     * @param gridFollowing whether it normally stops after losing the grid, like a wind or solar farm. Any other always counts as live
     * @param activePowerMw its usual output, which only the simulator reads
     */
    public record Source(
            String id,
            @Nullable String name,
            String node,
            @Nullable String externalNetwork,

            @SinceLevel(5) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean gridFollowing,

            @SinceLevel(5) @Nullable Double maxPowerMw,
            @SinceLevel(5) @Nullable Double activePowerMw) {
        public Source(
                String id,
                @Nullable String name,
                String node,
                @Nullable String externalNetwork,
                boolean gridFollowing,
                @Nullable Double maxPowerMw) {
            this(id, name, node, externalNetwork, gridFollowing, maxPowerMw, null);
        }

        public Source(
                String id,
                @Nullable String name,
                String node,
                @Nullable String externalNetwork,
                boolean gridFollowing) {
            this(id, name, node, externalNetwork, gridFollowing, null);
        }

        public Source(String id, @Nullable String name, String node, @Nullable String externalNetwork) {
            this(id, name, node, externalNetwork, false);
        }
    }

    /**
     * Equipment that draws current and can back-feed.
     *
     * @param shunt whether it supplies no customer, like a reactor, so that de-energizing it is no interruption
     */
    public record Load(
            String id,
            @Nullable String name,
            String node,

            @SinceLevel(2) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean shunt,

            @SinceLevel(5) @Nullable Double activePowerMw,
            @SinceLevel(5) @Nullable Integer priority) {
        public Load(String id, @Nullable String name, String node, boolean shunt) {
            this(id, name, node, shunt, null, null);
        }

        public Load(String id, @Nullable String name, String node) {
            this(id, name, node, false);
        }
    }

    /**
     * A voltage measurement, reported by the station of its node.
     *
     * @param phaseToEarth whether it measures against earth, and not between two phases
     */
    public record VoltageSensor(
            String id,
            @Nullable String name,
            String node,

            @SinceLevel(2) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean phaseToEarth) {
        public VoltageSensor(String id, @Nullable String name, String node) {
            this(id, name, node, false);
        }

        /** Returns what this sensor reads if {@code location}, its node, has nominal voltage. A stored model may give that in volts. */
        public double computeNominalKv(Node location) {
            double lineKv = location.nominalKv() > MAX_NOMINAL_KV ? location.nominalKv() / 1000 : location.nominalKv();
            return phaseToEarth ? lineKv / Math.sqrt(3) : lineKv;
        }
    }
}
