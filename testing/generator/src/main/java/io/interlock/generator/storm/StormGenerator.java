package io.interlock.generator.storm;

import static io.interlock.generator.physics.Outages.pickSample;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.generator.physics.Outages;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives one {@link Storm} by applying its faults to a private copy of the grid. */
final class StormGenerator {
    /** Undervoltage relays open this share of the breakers that have lost supply. */
    private static final double UNDERVOLTAGE_TRIP_FRACTION = 0.8;

    private static final double DAMAGED_LINE_FRACTION = 0.05;
    private static final double HELD_LINE_FRACTION = 0.05;
    private static final double BAD_QUALITY_FRACTION = 0.005;
    private static final double CHATTER_FRACTION = 0.001;

    /** A line whose zone has more switches ends directly on a busbar. */
    private static final int MAX_LINE_DEVICE_COUNT = 16;

    private final ModelDefinition model;
    private final SplittableRandom random;
    private final PhysicalGrid physics;
    private final Outages outages;
    private final Set<String> trippedBreakers = new LinkedHashSet<>();
    private final List<Branch> damagedLines = new ArrayList<>();
    private final List<String> isolatingDevices = new ArrayList<>();
    private final List<String> closedEarths = new ArrayList<>();

    StormGenerator(ModelDefinition model, long seed) {
        this.model = model;
        random = new SplittableRandom(seed);
        physics = new PhysicalGrid(model, device -> getSwitch(device).normalPosition() == Position.CLOSED);
        outages = new Outages(model, physics, breaker -> moveDevice(breaker, false, trippedBreakers));
    }

    Storm generateStorm(int silentPercent, boolean hasDamage) {
        pickFraction(model.lines(), hasDamage ? DAMAGED_LINE_FRACTION : 0).forEach(this::isolateAndEarthLine);
        outages.blackOutRegion(random);
        outages.splitGrid(random);
        tripDeadBreakers();

        List<String> devices = model.switches().stream().map(Switch::id).toList();
        List<String> badQualityDevices = pickFraction(devices, BAD_QUALITY_FRACTION);
        List<String> chatteringDevices = pickFraction(devices, CHATTER_FRACTION);
        List<String> holdNodes = orderHoldNodes();
        List<String> taggedDevices = Stream.concat(isolatingDevices.stream(), pickFraction(devices, 1).stream())
                .distinct()
                .toList();

        List<String> stations = pickFraction(
                model.stations().stream().map(ModelDefinition.Station::id).toList(), 1);
        long silentCount = Math.round(stations.size() * silentPercent / 100.0);
        Set<String> silentArea = outages.findContiguousStations(silentCount / 2, random);
        return new Storm(
                List.copyOf(trippedBreakers),
                damagedLines.stream().map(Branch::id).toList(),
                isolatingDevices,
                closedEarths,
                List.copyOf(silentArea),
                stations.stream()
                        .filter(station -> !silentArea.contains(station))
                        .limit(silentCount - silentArea.size())
                        .toList(),
                badQualityDevices,
                chatteringDevices,
                holdNodes,
                taggedDevices);
    }

    private void isolateAndEarthLine(Branch line) {
        int node = physics.getNodeIndex(line.nodes().getFirst());
        List<Integer> devices = physics.findIsolationZoneDevices(node);
        if (devices.isEmpty() || devices.size() > MAX_LINE_DEVICE_COUNT) {
            return;
        }
        damagedLines.add(line);
        for (int device : devices) {
            boolean isEarth = getSwitch(device).kind() == SwitchKind.EARTHING_SWITCH;
            moveDevice(device, isEarth, isEarth ? closedEarths : isolatingDevices);
        }
    }

    /** A grid-following source stops by itself, so its breakers stay closed. */
    private void tripDeadBreakers() {
        Set<Integer> farmBreakers = model.sources().stream()
                .filter(ModelDefinition.Source::gridFollowing)
                .flatMap(source -> physics.findProtectingBreakers(physics.getNodeIndex(source.node())).stream())
                .collect(Collectors.toSet());
        for (int device = 0; device < model.switches().size(); device++) {
            Switch definition = getSwitch(device);
            if (definition.kind() == SwitchKind.BREAKER
                    && !physics.isLive(definition.node1())
                    && random.nextDouble() < UNDERVOLTAGE_TRIP_FRACTION
                    && !farmBreakers.contains(device)) {
                moveDevice(device, false, trippedBreakers);
            }
        }
    }

    /** Crews hold the damaged lines, then some other lines, and then feeders and arbitrary sections alternately. */
    private List<String> orderHoldNodes() {
        Map<String, String> firstEndsByNode = new HashMap<>();
        model.lines()
                .forEach(line -> line.nodes()
                        .forEach(end ->
                                firstEndsByNode.putIfAbsent(end, line.nodes().getFirst())));
        List<String> nodes = new ArrayList<>();
        Stream.concat(damagedLines.stream(), pickFraction(model.lines(), HELD_LINE_FRACTION).stream())
                .forEach(line -> nodes.add(line.nodes().getFirst()));
        Iterator<ModelDefinition.Load> loads = pickFraction(model.loads(), 1).iterator();
        for (ModelDefinition.Node node : pickFraction(model.nodes(), 1)) {
            if (loads.hasNext()) {
                nodes.add(loads.next().node());
            }
            nodes.add(node.id());
        }
        return nodes.stream()
                .map(node -> firstEndsByNode.getOrDefault(node, node))
                .distinct()
                .toList();
    }

    private void moveDevice(int device, boolean closed, Collection<String> movedDevices) {
        if (physics.isClosed(device) != closed) {
            physics.setClosed(device, closed, node -> {});
            movedDevices.add(getSwitch(device).id());
        }
    }

    private <T> List<T> pickFraction(List<T> elements, double fraction) {
        return pickSample(elements, Math.round(elements.size() * fraction), random);
    }

    private Switch getSwitch(int device) {
        return model.switches().get(device);
    }
}
