package io.interlock.oracle;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.oracle.OracleCode.Mode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The mutable input of an {@link Oracle}. Switches start in their normal positions and sensors start dead. The retained
 * readings of each permit follow from the order of the calls.
 */
public final class OracleState {
    /** The row of a permit in the table of conflicts. */
    public enum Phase {
        ISSUED,
        DISPATCHED,
        /** Dispatched, and past its operating window. */
        OVERDUE
    }

    record Permit(
            TestCommand command, Phase phase, Map<String, OracleReading> lastKnown, Set<String> trippedBreakers) {}

    final OracleNetwork network;
    final Map<String, OracleReading> readings = new LinkedHashMap<>();
    final List<Permit> permits = new ArrayList<>();
    final Set<String> heldNodes = new TreeSet<>();
    final Set<String> reclosingBreakers = new TreeSet<>();
    final Set<String> recentlyMovedSwitches = new TreeSet<>();
    final Set<String> portableEarthNodes = new TreeSet<>();
    private final Map<OracleCode, Mode> modes = new EnumMap<>(OracleCode.class);

    public OracleState(ModelDefinition model) {
        network = new OracleNetwork(model);
        model.switches()
                .forEach(device ->
                        readings.put(device.id(), OracleReading.of(device.normalPosition() == Position.CLOSED)));
        model.voltageSensors().forEach(sensor -> readings.put(sensor.id(), OracleReading.INACTIVE));
    }

    /** Creates a shallow copy on {@code network}, on which {@link #setReading} must not be called. */
    OracleState(OracleState original, OracleNetwork network) {
        this.network = network;
        readings.putAll(original.readings);
        permits.addAll(original.permits);
        heldNodes.addAll(original.heldNodes);
        reclosingBreakers.addAll(original.reclosingBreakers);
        recentlyMovedSwitches.addAll(original.recentlyMovedSwitches);
        portableEarthNodes.addAll(original.portableEarthNodes);
        modes.putAll(original.modes);
    }

    public OracleReading getReading(String point) {
        return requireNonNull(readings.get(point), point);
    }

    public void setReading(String point, OracleReading reading) {
        readings.put(point, reading);
        for (Permit permit : permits) {
            if (!reading.isUnknown()) {
                permit.lastKnown().put(point, reading);
            } else if (reading != OracleReading.UNAVAILABLE) {
                permit.lastKnown().remove(point);
            }
        }
    }

    /** Records that {@code breaker} has opened without a command. */
    public void recordTrip(String breaker) {
        permits.forEach(permit -> permit.trippedBreakers().add(breaker));
    }

    /** Starts or ends the time after a trip of {@code breaker} in which it may reclose by itself. */
    public void setReclosing(String breaker, boolean isReclosing) {
        setMembership(reclosingBreakers, breaker, isReclosing);
    }

    /** Sets whether {@code device} has read OPEN for only a part of the last 3 s. */
    public void setRecentlyMoved(String device, boolean isRecentlyMoved) {
        setMembership(recentlyMovedSwitches, device, isRecentlyMoved);
    }

    /** Adds the permit for {@code command}, or changes its phase. ISSUED and DISPATCHED count as its last check. */
    public void putPermit(TestCommand command, Phase phase) {
        Map<String, OracleReading> known = new HashMap<>(readings);
        known.values().removeIf(OracleReading::isUnknown);
        removePermit(command);
        permits.add(new Permit(command, phase, known, new TreeSet<>()));
    }

    /** Ends the operating window of the dispatched {@code command}, which keeps its retained readings and its trips. */
    public void markOverdue(TestCommand command) {
        permits.replaceAll(permit -> permit.command().equals(command)
                ? new Permit(command, Phase.OVERDUE, permit.lastKnown(), permit.trippedBreakers())
                : permit);
    }

    public void removePermit(TestCommand command) {
        permits.removeIf(permit -> permit.command().equals(command));
    }

    public List<TestCommand> listOutstanding() {
        return permits.stream().map(Permit::command).toList();
    }

    public void setHold(String node, boolean isHeld) {
        setMembership(heldNodes, node, isHeld);
    }

    public void setPortableEarth(String node, boolean isApplied) {
        setMembership(portableEarthNodes, node, isApplied);
    }

    public void setMode(OracleCode rule, Mode mode) {
        modes.put(rule, mode);
    }

    Mode getMode(OracleCode rule) {
        return modes.getOrDefault(rule, rule.getDefaultMode());
    }

    /** Returns this state with the retained readings of {@code permit}. */
    OracleState retainReadings(Permit permit) {
        OracleState retained = new OracleState(this, network);
        retained.readings.putAll(permit.lastKnown());
        return retained;
    }

    /** Returns this state with each breaker unknown that has tripped since the dispatch of {@code permit}, and then each live sensor too. */
    OracleState forgetTrippedBreakers(Permit permit) {
        if (permit.phase() == Phase.ISSUED || permit.trippedBreakers().isEmpty()) {
            return this;
        }
        OracleState copy = forgetLiveSensors();
        permit.trippedBreakers().forEach(breaker -> copy.readings.put(breaker, OracleReading.UNAVAILABLE));
        return copy;
    }

    /** Returns this state with every live sensor unknown. */
    OracleState forgetLiveSensors() {
        OracleState copy = new OracleState(this, network);
        network.model
                .voltageSensors()
                .forEach(sensor -> copy.readings.replace(sensor.id(), OracleReading.ACTIVE, OracleReading.UNAVAILABLE));
        return copy;
    }

    /** Returns the value of each point that is known, has no command in {@code outstanding}, and cannot reclose. */
    Map<String, Boolean> getValues(List<TestCommand> outstanding) {
        Map<String, Boolean> values = getKnownValues();
        listMovableDevices(outstanding).forEach(values::remove);
        return values;
    }

    /** Lists the devices of {@code outstanding}, and the open breakers that may reclose. */
    List<String> listMovableDevices(List<TestCommand> outstanding) {
        return Stream.concat(
                        outstanding.stream().map(TestCommand::device),
                        reclosingBreakers.stream().filter(breaker -> getReading(breaker) == OracleReading.INACTIVE))
                .distinct()
                .toList();
    }

    Map<String, Boolean> getKnownValues() {
        Map<String, Boolean> values = new HashMap<>();
        readings.forEach((point, reading) -> {
            if (!reading.isUnknown()) {
                values.put(point, reading == OracleReading.ACTIVE);
            }
        });
        return values;
    }

    /** Returns the values after each subset of {@code commands}, with each tripped breaker as it reads. */
    List<Map<String, Boolean>> listSubsets(List<TestCommand> commands) {
        List<Map<String, Boolean>> subsets = new ArrayList<>(List.of(getKnownValues()));
        for (TestCommand command : commands) {
            for (Map<String, Boolean> values : List.copyOf(subsets)) {
                subsets.add(Worlds.withValue(values, command.device(), command.isClose()));
            }
        }
        return subsets;
    }

    private static void setMembership(Set<String> nodes, String node, boolean isMember) {
        if (isMember) {
            nodes.add(node);
        } else {
            nodes.remove(node);
        }
    }

    @Override
    public String toString() {
        return "permits %s%nholds %s%nportable earths %s%nreclosing %s%nrecently moved %s%nmodes %s"
                .formatted(permits, heldNodes, portableEarthNodes, reclosingBreakers, recentlyMovedSwitches, modes);
    }
}
