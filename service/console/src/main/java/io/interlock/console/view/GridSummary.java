package io.interlock.console.view;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.StationLink;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.protocol.http.Energization;
import io.interlock.protocol.http.StationSummary;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of every station and line at one version. A {@code base} summary must have the same model. */
final class GridSummary {
    private static final SectionColor EARTHED = new SectionColor(Color.EARTHED, Certainty.CERTAIN);

    private final GridModel model;
    private final OverviewIndex index;
    private final Coloring coloring;
    private final ComponentLabels components;
    private final BitSet componentsWithDeadSensor = new BitSet();

    /** The components with a source and neither a load nor a line. */
    private final BitSet sourceStubs = new BitSet();

    /** By component, and null until its first use. */
    private final @Nullable Energization[] energizations;

    private final int[] unknownPointCounts;
    private final List<StationSummary> stations;
    private final List<Energization> lines;

    GridSummary(TopologyState topology, Coloring coloring, List<StationLink> links, int[] tripCounts) {
        this.coloring = coloring;
        model = topology.getModel();
        index = OverviewIndex.getIndex(model);
        components = coloring.getCertainComponents();
        energizations = new Energization[components.getComponentCount()];
        unknownPointCounts = new int[links.size()];
        for (int device = 0; device < model.getSwitchCount(); device++) {
            if ((topology.getStatus(device) & Status.UNKNOWN) != 0) {
                unknownPointCounts[model.getPointStation(device)]++;
            }
        }
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            Reading reading = topology.getReading(sensor);
            if (reading.isUnknown()) {
                unknownPointCounts[model.getPointStation(sensor)]++;
            } else if (reading == Reading.DEAD && !topology.isOutOfService(sensor)) {
                componentsWithDeadSensor.set(components.getLabel(model.getNode1(sensor)));
            }
        }
        BitSet componentsWithSource = new BitSet();
        Arrays.stream(index.sourceNodes).forEach(node -> componentsWithSource.set(components.getLabel(node)));
        sourceStubs.or(componentsWithSource);
        for (int node : index.outletNodes) {
            sourceStubs.clear(components.getLabel(node));
        }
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
        int component = components.getLabel(node);
        Energization energization = energizations[component];
        if (energization == null) {
            energization = computeEnergization(node);
            energizations[component] = energization;
        }
        return energization;
    }

    private Energization computeEnergization(int node) {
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
        for (int[] nodes : index.stationNodes) {
            for (int node : nodes) {
                sizes[components.getLabel(node)]++;
            }
        }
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
        IntSet islands = new IntArraySet();
        Energization highest = Energization.DEAD;
        for (int node : index.stationNodes[station]) {
            Energization energization =
                    sourceStubs.get(components.getLabel(node)) ? Energization.DEAD : getEnergization(node);
            highest = energization.compareTo(highest) > 0 ? energization : highest;
            islands.add(islandNumbers[components.getLabel(node)]);
        }
        islands.remove(0);
        boolean hasEarth = false;
        int unsuppliedLoadCount = 0;
        int unknownLoadCount = 0;
        double unsuppliedPowerMw = 0;
        for (int node = model.getFirstNode(station); node < model.getFirstNode(station + 1); node++) {
            Energization energization = getEnergization(node);
            if (energization != Energization.ENERGIZED) {
                hasEarth |=
                        coloring.isEarthed(node) && coloring.deriveColor(node).equals(EARTHED);
                int loadCount = model.getNodeCustomers(node).size();
                unsuppliedLoadCount += energization == Energization.DEAD ? loadCount : 0;
                unsuppliedPowerMw +=
                        energization == Energization.DEAD && loadCount > 0 ? model.getNodeDemandMw(node) : 0;
                unknownLoadCount += energization == Energization.UNKNOWN ? loadCount : 0;
            }
        }
        return new StationSummary(
                model.getStations().getId(station),
                model.getStations().getName(station),
                index.maxKvByStation[station],
                link.status(),
                link.problems(),
                highest,
                islands.intStream().sorted().boxed().toList(),
                unknownPointCounts[station],
                hasEarth,
                unsuppliedLoadCount,
                unknownLoadCount,
                tripCount,
                unsuppliedPowerMw);
    }
}
