package io.interlock.faultharness.workload;

import io.interlock.faultharness.grid.Grid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The equipment that the workload uses. A few contended circuits get most commands, tags and station faults. */
public final class Targets {
    private static final int CIRCUITS_PER_CATEGORY = 2;
    private static final int MAX_CIRCUIT_DEVICE_COUNT = 24;

    /** A line with the switches up to and including its breakers. */
    record Circuit(Grid.Line line, List<Grid.Point> devices) {
        List<Grid.Point> listBreakers() {
            return devices.stream().filter(Grid.Point::isLoadBreaking).toList();
        }

        /** Returns whether only open breakers keep the line out of service, as between two islands. */
        boolean isTie() {
            return listBreakers().stream().anyMatch(breaker -> !breaker.isNormallyClosed())
                    && devices.stream()
                            .noneMatch(
                                    device -> device.kind() == Grid.Kind.EARTHING_SWITCH && device.isNormallyClosed());
        }
    }

    final List<Circuit> ties;
    final List<Circuit> circuits;
    final List<Circuit> uncontendedCircuits;
    final List<Grid.Point> switches;
    final List<Grid.Point> loadBreakingSwitches;
    /** Mostly the second busbar disconnector of a bay, which may close while the bus coupler is closed. */
    final List<Grid.Point> openDisconnectors;

    final List<Grid.Point> contendedStationSwitches;
    private final List<String> contendedStations;

    public Targets(Grid grid, long seed) {
        List<Circuit> candidates = new ArrayList<>(
                grid.listLines().stream().map(line -> createCircuit(grid, line)).toList());
        Collections.shuffle(candidates, new Random(seed));
        ties = selectCircuits(candidates, Circuit::isTie);
        candidates.removeIf(circuit -> circuit.isTie() || circuit.devices().size() > MAX_CIRCUIT_DEVICE_COUNT);
        circuits = Stream.concat(
                        selectCircuits(
                                candidates, circuit -> circuit.line().nodes().size() > 2)
                                .stream(),
                        selectCircuits(
                                candidates, circuit -> circuit.line().nodes().size() == 2)
                                .stream())
                .toList();
        candidates.removeAll(circuits);
        uncontendedCircuits = List.copyOf(candidates);
        switches = grid.listPoints().stream()
                .filter(point -> point.kind() != Grid.Kind.SENSOR)
                .toList();
        loadBreakingSwitches =
                switches.stream().filter(Grid.Point::isLoadBreaking).toList();
        openDisconnectors = switches.stream()
                .filter(device -> device.kind() == Grid.Kind.DISCONNECTOR && !device.isNormallyClosed())
                .toList();
        contendedStations = Stream.concat(ties.stream(), circuits.stream())
                .flatMap(circuit -> circuit.devices().stream())
                .map(Grid.Point::station)
                .distinct()
                .toList();
        contendedStationSwitches = switches.stream()
                .filter(device -> contendedStations.contains(device.station()))
                .toList();
    }

    private static Circuit createCircuit(Grid grid, Grid.Line line) {
        Set<Integer> nodes = grid.findReachableNodes(
                line.nodes().getFirst(),
                edge -> edge.kind() == Grid.Kind.LINE || edge.kind() == Grid.Kind.DISCONNECTOR);
        return new Circuit(
                line,
                grid.findAttachedPoints(nodes).stream()
                        .filter(point -> point.kind() != Grid.Kind.SENSOR)
                        .toList());
    }

    private static List<Circuit> selectCircuits(List<Circuit> candidates, Predicate<Circuit> filter) {
        return candidates.stream().filter(filter).limit(CIRCUITS_PER_CATEGORY).toList();
    }

    public List<String> getContendedStations() {
        return contendedStations;
    }

    public static <T> T pickElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }

    public static <T> List<T> pickElements(List<T> elements, int count, RandomGenerator random) {
        return random.ints(0, elements.size())
                .distinct()
                .limit(Math.min(count, elements.size()))
                .mapToObj(elements::get)
                .toList();
    }
}
