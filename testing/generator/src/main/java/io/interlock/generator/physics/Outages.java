package io.interlock.generator.physics;

import io.interlock.core.model.ModelDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Protection trips: of one circuit, of the supply to a region, or of the lines between regions. */
public final class Outages {
    private static final double BLACKOUT_FRACTION = 0.4;
    private static final int ISLAND_COUNT = 6;

    /** A live network with a smaller share of the nodes does not count toward {@link #ISLAND_COUNT}. */
    private static final double MIN_ISLAND_FRACTION = 0.01;

    private static final int NO_REGION = -1;

    private final ModelDefinition model;
    private final PhysicalGrid physics;
    private final IntConsumer breakerOpener;

    /** {@code breakerOpener} must open the breaker with the given index in {@code physics}. */
    public Outages(ModelDefinition model, PhysicalGrid physics, IntConsumer breakerOpener) {
        this.model = model;
        this.physics = physics;
        this.breakerOpener = breakerOpener;
    }

    public static <T> List<T> pickSample(List<T> elements, long count, RandomGenerator random) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.stream().limit(count).toList();
    }

    /** Opens the breakers around {@code nodeId}, and returns their ids. */
    public List<String> tripZone(String nodeId) {
        List<Integer> breakers = physics.findProtectingBreakers(physics.getNodeIndex(nodeId));
        breakers.forEach(breakerOpener::accept);
        return breakers.stream().map(index -> model.switches().get(index).id()).toList();
    }

    /** Trips the grid-forming sources in, and the lines into, a contiguous 40% of the stations. */
    public void blackOutRegion(RandomGenerator random) {
        List<String> center = pickSample(findSourceStationsOfLargestIsland(), 1, random);
        Map<String, Integer> regions =
                growRegions(center, Math.round(model.stations().size() * BLACKOUT_FRACTION), this::isLive);
        tripLinesBetweenRegions(regions);
        for (ModelDefinition.Source source : model.sources()) {
            if (!source.gridFollowing() && regions.containsKey(getStationOfNode(source.node()))) {
                tripZone(source.node());
            }
        }
    }

    /** Splits the largest island around random sources, so that the grid has six islands or more. */
    public void splitGrid(RandomGenerator random) {
        long islandCount = physics.findIslands().stream()
                .filter(island -> island.cardinality()
                        >= MIN_ISLAND_FRACTION * model.nodes().size())
                .count();
        long regionCount = Math.max(2, ISLAND_COUNT - islandCount + 1);
        List<String> centers = pickSample(findSourceStationsOfLargestIsland(), regionCount, random);
        tripLinesBetweenRegions(growRegions(centers, model.stations().size(), this::isLive));
    }

    /** Returns up to {@code stationCount} stations that lines connect, nearest to a random center first. */
    public Set<String> findContiguousStations(long stationCount, RandomGenerator random) {
        List<String> center = pickSample(model.lines(), Math.min(1, stationCount), random).stream()
                .map(line -> getStationOfNode(line.nodes().getFirst()))
                .toList();
        return growRegions(center, stationCount, line -> true).keySet();
    }

    private boolean isLive(ModelDefinition.Branch line) {
        return physics.isLive(line.nodes().getFirst());
    }

    private String getStationOfNode(String nodeId) {
        return model.nodes().get(physics.getNodeIndex(nodeId)).station();
    }

    private List<String> findSourceStationsOfLargestIsland() {
        BitSet island = physics.findIslands().stream()
                .max(Comparator.comparingInt(BitSet::cardinality))
                .orElseGet(BitSet::new);
        return model.sources().stream()
                .filter(source -> !source.gridFollowing() && island.get(physics.getNodeIndex(source.node())))
                .map(source -> getStationOfNode(source.node()))
                .distinct()
                .toList();
    }

    /** Maps up to {@code maxStationCount} stations to the index of the nearest of {@code centers}. */
    private Map<String, Integer> growRegions(
            List<String> centers, long maxStationCount, Predicate<ModelDefinition.Branch> isCrossed) {
        Map<String, List<String>> neighbors = new HashMap<>();
        for (ModelDefinition.Branch line : model.lines()) {
            if (isCrossed.test(line)) {
                List<String> ends =
                        line.nodes().stream().map(this::getStationOfNode).toList();
                ends.forEach(end ->
                        neighbors.computeIfAbsent(end, id -> new ArrayList<>()).addAll(ends));
            }
        }
        Map<String, Integer> regions = new LinkedHashMap<>();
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
                    .map(node -> regions.getOrDefault(getStationOfNode(node), NO_REGION))
                    .distinct()
                    .count();
            if (regionCount > 1) {
                tripZone(line.nodes().getFirst());
            }
        }
    }
}
