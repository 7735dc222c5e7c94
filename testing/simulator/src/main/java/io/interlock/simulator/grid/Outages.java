package io.interlock.simulator.grid;

import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.simulator.grid.PointCatalog.Device;
import io.interlock.simulator.physics.PhysicalGrid;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Protection trips: of one circuit, of the supply to a region, or of the lines between regions. */
final class Outages {
    private static final int NO_REGION = -1;

    private final PointCatalog catalog;
    private final Equipment equipment;
    private final PhysicalGrid physics;
    private final ModelDefinition model;

    Outages(PointCatalog catalog, Equipment equipment) {
        this.catalog = catalog;
        this.equipment = equipment;
        physics = equipment.getPhysics();
        model = catalog.getModel();
    }

    static <T> List<T> pickSample(List<T> elements, long count, RandomGenerator random) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.stream().limit(count).toList();
    }

    /** Opens the breakers around {@code nodeId}, and returns their ids. */
    List<String> tripZone(String nodeId) {
        List<Device> breakers = physics.findProtectingBreakers(physics.getNodeIndex(nodeId)).stream()
                .map(catalog::getDevice)
                .toList();
        breakers.forEach(breaker -> equipment.moveContact(breaker, false));
        return breakers.stream().map(Device::id).toList();
    }

    /** Trips the sources in, and the lines into, a contiguous {@code stationFraction} of the stations. */
    void blackOutRegion(double stationFraction, RandomGenerator random) {
        List<String> center = pickSample(findSourceStationsOfLargestIsland(), 1, random);
        Map<String, Integer> regions =
                growRegions(center, Math.round(model.stations().size() * stationFraction));
        tripLinesBetweenRegions(regions);
        for (ModelDefinition.Source source : model.sources()) {
            if (regions.containsKey(catalog.getStationOfNode(source.node()))) {
                tripZone(source.node());
            }
        }
    }

    /** Splits the largest island around random sources, so that the grid has {@code islandCount} islands or more. */
    void splitGrid(int islandCount, RandomGenerator random) {
        int regionCount = Math.max(2, islandCount - physics.findIslands().size() + 1);
        List<String> centers = pickSample(findSourceStationsOfLargestIsland(), regionCount, random);
        tripLinesBetweenRegions(growRegions(centers, model.stations().size()));
    }

    GridSummary summarizeGrid() {
        long deadLoadCount = model.loads().stream()
                .filter(load -> !equipment.isLive(load.node()))
                .count();
        return new GridSummary(physics.findIslands().size(), model.loads().size(), (int) deadLoadCount);
    }

    private List<String> findSourceStationsOfLargestIsland() {
        BitSet island = physics.findIslands().stream()
                .max(Comparator.comparingInt(BitSet::cardinality))
                .orElseGet(BitSet::new);
        return model.sources().stream()
                .filter(source -> island.get(physics.getNodeIndex(source.node())))
                .map(source -> catalog.getStationOfNode(source.node()))
                .distinct()
                .toList();
    }

    /** Maps up to {@code maxStationCount} stations to the index of the nearest of {@code centers}. */
    private Map<String, Integer> growRegions(List<String> centers, long maxStationCount) {
        Map<String, List<String>> neighbors = new HashMap<>();
        for (ModelDefinition.Branch line : model.lines()) {
            if (equipment.isLive(line.nodes().getFirst())) {
                List<String> ends =
                        line.nodes().stream().map(catalog::getStationOfNode).toList();
                ends.forEach(end ->
                        neighbors.computeIfAbsent(end, id -> new ArrayList<>()).addAll(ends));
            }
        }
        Map<String, Integer> regions = new HashMap<>();
        centers.forEach(center -> regions.put(center, regions.size()));
        Queue<String> queue = new ArrayDeque<>(centers);
        for (String station = queue.poll(); station != null; station = queue.poll()) {
            for (String neighbor : neighbors.getOrDefault(station, List.of())) {
                if (regions.size() < maxStationCount && regions.putIfAbsent(neighbor, regions.get(station)) == null) {
                    queue.add(neighbor);
                }
            }
        }
        return regions;
    }

    private void tripLinesBetweenRegions(Map<String, Integer> regions) {
        for (ModelDefinition.Branch line : model.lines()) {
            long regionCount = line.nodes().stream()
                    .map(node -> regions.getOrDefault(catalog.getStationOfNode(node), NO_REGION))
                    .distinct()
                    .count();
            if (regionCount > 1) {
                tripZone(line.nodes().getFirst());
            }
        }
    }
}
