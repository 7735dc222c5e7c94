package io.interlock.console.view;

import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Color;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.SectionColor;
import io.interlock.core.topology.TopologyState;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.StationColoring;
import io.interlock.protocol.http.StationSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The colored grid at one version, detached from the state. A method with a {@code base} view, which must have the same
 * model, returns only what differs from it. Not thread-safe.
 */
public final class GridView {
    private final long version;
    private final long logTimeMs;
    private final String modelHash;
    private final GridModel model;
    private final TopologyState topology;
    private final Coloring coloring;
    private final List<StationLink> links;
    private final Map<String, List<Permit>> permitsByStation;
    private final List<Tag> tags;
    private final Map<Integer, LastKnownValue> lastKnownByPoint = new HashMap<>();
    private final long pendingOverrideCount;
    private final long inDoubtCount;
    private @Nullable List<StationSummary> summaries;

    public GridView(InterlockState state) {
        version = state.getVersion();
        logTimeMs = state.getLogTimeMs();
        modelHash = state.getEncodedModel().hash();
        model = state.getModel();
        topology = state.getTopology().copy();
        coloring = Coloring.colorGrid(topology);
        links = state.getStationLinks();
        tags = state.getTags();
        IntStream.range(0, topology.getModel().getPoints().size())
                .filter(point -> topology.getReading(point).isUnknown())
                .forEach(point -> lastKnownByPoint.computeIfAbsent(point, state::findLastKnownValue));
        List<Permit> permits = state.getOutstandingPermits();
        permitsByStation = permits.stream().collect(Collectors.groupingBy(Permit::station));
        inDoubtCount = permits.stream()
                .filter(permit -> permit.state() == PermitState.IN_DOUBT)
                .count();
        pendingOverrideCount = state.getOverrides().stream()
                .filter(override -> override.state() == RuleOverride.State.REQUESTED)
                .count();
    }

    /** Returns the index of {@code stationId}, or throws a not-found rejection. */
    public static int requireStation(GridModel model, String stationId) {
        int station = model.getStations().findIndex(stationId);
        if (station == IdIndex.ABSENT) {
            throw RejectedException.createNotFound("station", stationId);
        }
        return station;
    }

    public long getVersion() {
        return version;
    }

    public long getLogTimeMs() {
        return logTimeMs;
    }

    public long getPendingOverrideCount() {
        return pendingOverrideCount;
    }

    public long getInDoubtCount() {
        return inDoubtCount;
    }

    public boolean hasSameModel(GridView other) {
        return modelHash.equals(other.modelHash);
    }

    public boolean hasStation(String stationId) {
        return model.getStations().findIndex(stationId) != IdIndex.ABSENT;
    }

    public GridColoring getColoring(@Nullable GridView base) {
        Map<String, SectionColor> sections = new LinkedHashMap<>();
        for (int section = 0; section < model.getSectionCount(); section++) {
            SectionColor color = coloring.getColor(section);
            if (base == null || !color.equals(base.coloring.getColor(section))) {
                sections.put(model.getSectionId(section), color);
            }
        }
        return new GridColoring(version, base == null, sections);
    }

    public GridOverview getOverview(@Nullable GridView base) {
        List<StationSummary> current = getSummaries();
        List<StationSummary> changed = IntStream.range(0, current.size())
                .filter(station -> base == null
                        || !current.get(station).equals(base.getSummaries().get(station)))
                .mapToObj(current::get)
                .toList();
        return new GridOverview(version, base == null, changed);
    }

    public List<StationLink> getLinks(@Nullable GridView base) {
        return IntStream.range(0, links.size())
                .filter(station -> base == null
                        || links.get(station).status()
                                != base.links.get(station).status()
                        || !links.get(station)
                                .gateways()
                                .equals(base.links.get(station).gateways()))
                .mapToObj(links::get)
                .toList();
    }

    public StationColoring getStation(String stationId) {
        int station = requireStation(model, stationId);
        Map<String, SectionColor> sections = new LinkedHashMap<>();
        for (int node : model.getStationNodes(station)) {
            int section = model.getNodeSection(node);
            sections.put(model.getSectionId(section), coloring.getColor(section));
        }
        Map<String, Reading> readings = new LinkedHashMap<>();
        Map<String, LastKnownValue> lastKnown = new LinkedHashMap<>();
        List<String> sensorsOutOfService = new ArrayList<>();
        for (int point : model.getStationPoints(station)) {
            lastKnown.computeIfAbsent(model.getPoints().getId(point), id -> lastKnownByPoint.get(point));
            readings.put(model.getPoints().getId(point), topology.getReading(point));
            if (!model.isSwitch(point) && topology.isOutOfService(point)) {
                sensorsOutOfService.add(model.getPoints().getId(point));
            }
        }
        return new StationColoring(
                stationId,
                version,
                modelHash,
                links.get(station),
                sections,
                readings,
                permitsByStation.getOrDefault(stationId, List.of()),
                tags.stream().filter(tag -> tag.stations().contains(stationId)).toList(),
                sensorsOutOfService,
                lastKnown);
    }

    private List<StationSummary> getSummaries() {
        if (summaries == null) {
            int[] islandNumbers = rankIslands();
            summaries = IntStream.range(0, links.size())
                    .mapToObj(station -> summarizeStation(station, islandNumbers))
                    .toList();
        }
        return summaries;
    }

    /** Numbers the islands by size, so that a change in a small island does not renumber the large ones. */
    private int[] rankIslands() {
        int[] sizes = new int[coloring.getIslandCount()];
        IntStream.range(0, model.getSectionCount())
                .map(coloring::getIsland)
                .filter(island -> island >= 0)
                .forEach(island -> sizes[island]++);
        List<Integer> ranking = IntStream.range(0, sizes.length)
                .boxed()
                .sorted(Comparator.comparingInt(island -> -sizes[island]))
                .toList();
        int[] numbers = new int[sizes.length];
        for (int rank = 0; rank < numbers.length; rank++) {
            numbers[ranking.get(rank)] = rank + 1;
        }
        return numbers;
    }

    private StationSummary summarizeStation(int station, int[] islandNumbers) {
        Set<Integer> islands = new TreeSet<>();
        double maxKv = 0;
        boolean hasEarth = false;
        int unsuppliedLoadCount = 0;
        for (int node = model.getFirstNode(station); node < model.getFirstNode(station + 1); node++) {
            int section = model.getNodeSection(node);
            SectionColor color = coloring.getColor(section);
            maxKv = Math.max(maxKv, model.getNode(node).nominalKv());
            hasEarth |= color.color() == Color.EARTHED && color.certainty() == Certainty.CERTAIN;
            if (coloring.getIsland(section) >= 0) {
                islands.add(islandNumbers[coloring.getIsland(section)]);
            } else {
                unsuppliedLoadCount += model.getNodeLoads(node).size();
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
                links.get(station).status(),
                links.get(station).problems(),
                List.copyOf(islands),
                unknownPointCount,
                hasEarth,
                unsuppliedLoadCount);
    }
}
