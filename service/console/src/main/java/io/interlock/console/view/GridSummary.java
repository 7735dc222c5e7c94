package io.interlock.console.view;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.protocol.http.Energization;
import io.interlock.protocol.http.StationSummary;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of every station and line at one version. A {@code base} summary must have the same model. */
final class GridSummary {
    private static final SectionColor EARTHED = new SectionColor(Color.EARTHED, Certainty.CERTAIN);

    private final GridModel model;
    private final OverviewIndex index;
    private final TopologyState topology;
    private final Coloring coloring;
    private final ComponentLabels components;
    private final BitSet componentsWithDeadSensor = new BitSet();

    /** The components with a source and neither a load nor a line. */
    private final BitSet sourceStubs = new BitSet();

    private final List<StationSummary> stations;
    private final List<Energization> lines;

    GridSummary(TopologyState topology, Coloring coloring, List<StationLink> links, int[] tripCounts) {
        this.topology = topology;
        this.coloring = coloring;
        model = topology.getModel();
        index = OverviewIndex.getIndex(model);
        components = coloring.getCertainComponents();
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            if (topology.getReading(sensor) == Reading.DEAD && !topology.isOutOfService(sensor)) {
                componentsWithDeadSensor.set(components.getLabel(model.getNode1(sensor)));
            }
        }
        BitSet componentsWithSource = new BitSet();
        IntStream.range(0, model.getNodes().size())
                .filter(model::hasFormingSource)
                .forEach(node -> componentsWithSource.set(components.getLabel(node)));
        sourceStubs.or(componentsWithSource);
        Arrays.stream(index.outletNodes).forEach(node -> sourceStubs.clear(components.getLabel(node)));
        int[] islandNumbers = numberIslands(componentsWithSource);
        stations = IntStream.range(0, links.size())
                .mapToObj(station -> summarizeStation(station, links.get(station), tripCounts[station], islandNumbers))
                .toList();
        lines = Arrays.stream(index.lineNodes).mapToObj(this::getEnergization).toList();
    }

    List<StationSummary> listChangedStations(@Nullable GridSummary base) {
        return IntStream.range(0, stations.size())
                .filter(station -> base == null || !stations.get(station).equals(base.stations.get(station)))
                .mapToObj(stations::get)
                .toList();
    }

    Map<String, Energization> listChangedLines(@Nullable GridSummary base) {
        Map<String, Energization> changed = new LinkedHashMap<>();
        for (int line = 0; line < lines.size(); line++) {
            if (lines.get(line) != (base == null ? Energization.ENERGIZED : base.lines.get(line))) {
                changed.put(model.getDefinition().lines().get(line).id(), lines.get(line));
            }
        }
        return changed;
    }

    private Energization getEnergization(int node) {
        if (coloring.isEnergized(node)) {
            return Energization.ENERGIZED;
        }
        return coloring.mayBeEnergized(node) && !componentsWithDeadSensor.get(components.getLabel(node))
                ? Energization.UNKNOWN
                : Energization.DEAD;
    }

    /**
     * Returns the island number of each component, or 0 unless it has a source and energizes a station. The order is by
     * size, so that a change in a small island does not renumber the large ones.
     */
    private int[] numberIslands(BitSet componentsWithSource) {
        int[] sizes = new int[components.getComponentCount()];
        Arrays.stream(index.stationNodes)
                .flatMapToInt(Arrays::stream)
                .forEach(node -> sizes[components.getLabel(node)]++);
        List<Integer> ranking = componentsWithSource.stream()
                .filter(component -> sizes[component] > 0 && !sourceStubs.get(component))
                .boxed()
                .sorted(Comparator.comparingInt(component -> -sizes[component]))
                .toList();
        int[] numbers = new int[sizes.length];
        for (int rank = 0; rank < ranking.size(); rank++) {
            numbers[ranking.get(rank)] = rank + 1;
        }
        return numbers;
    }

    private StationSummary summarizeStation(int station, StationLink link, int tripCount, int[] islandNumbers) {
        Set<Integer> islands = new TreeSet<>();
        Energization highest = Energization.DEAD;
        for (int node : index.stationNodes[station]) {
            Energization energization =
                    sourceStubs.get(components.getLabel(node)) ? Energization.DEAD : getEnergization(node);
            highest = energization.compareTo(highest) > 0 ? energization : highest;
            islands.add(islandNumbers[components.getLabel(node)]);
        }
        islands.remove(0);
        double maxKv = 0;
        boolean hasEarth = false;
        int unsuppliedLoadCount = 0;
        int unknownLoadCount = 0;
        for (int node = model.getFirstNode(station); node < model.getFirstNode(station + 1); node++) {
            maxKv = Math.max(maxKv, model.getNode(node).nominalKv());
            hasEarth |= coloring.getColor(model.getNodeSection(node)).equals(EARTHED);
            switch (getEnergization(node)) {
                case DEAD -> unsuppliedLoadCount += model.getNodeCustomers(node).size();
                case UNKNOWN -> unknownLoadCount += model.getNodeCustomers(node).size();
                case ENERGIZED -> {}
            }
        }
        int unknownPointCount = (int) model.getStationPoints(station)
                .intStream()
                .filter(point -> topology.getReading(point).isUnknown())
                .count();
        return new StationSummary(
                model.getStations().getId(station),
                model.getStations().getName(station),
                maxKv,
                link.status(),
                link.problems(),
                highest,
                List.copyOf(islands),
                unknownPointCount,
                hasEarth,
                unsuppliedLoadCount,
                unknownLoadCount,
                tripCount);
    }
}
