package io.interlock.console.view;

import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.Circuits;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.StationColoring;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final Map<String, String> sectionsByTag = new HashMap<>();
    private final Set<String> shadowStations = new HashSet<>();

    /** Equal values share one object: a view outlives a young collection, whose pause grows with its objects. */
    private final @Nullable LastKnownValue[] lastKnownByPoint;

    private final long pendingOverrideCount;
    private final long inDoubtCount;
    private final long unacknowledgedAlarmCount;
    private final int[] tripCounts;
    private final Int2LongMap tripTimesMsByDevice = new Int2LongOpenHashMap();
    private @Nullable GridSummary summary;

    public GridView(InterlockState state) {
        version = state.getVersion();
        logTimeMs = state.getLogTimeMs();
        modelHash = state.getEncodedModel().hash();
        model = state.getModel();
        topology = state.getTopology().copy();
        coloring = Coloring.colorGrid(topology);
        links = state.getStationLinks();
        tags = state.getTags();
        lastKnownByPoint = new LastKnownValue[model.getPoints().size()];
        Map<LastKnownValue, LastKnownValue> distinctValues = new HashMap<>();
        for (int point = 0; point < lastKnownByPoint.length; point++) {
            LastKnownValue value = state.findLastKnownValue(point);
            lastKnownByPoint[point] = value == null ? null : distinctValues.computeIfAbsent(value, key -> key);
        }
        List<Permit> permits = state.getOutstandingPermits();
        tags.stream()
                .filter(tag -> tag.device() == null)
                .forEach(tag -> sectionsByTag.put(
                        tag.id(), model.getSectionId(model.getNodeSection(state.findTagTarget(tag)))));
        links.stream()
                .map(StationLink::station)
                .filter(station -> state.getCommissioning(station).isShadow())
                .forEach(shadowStations::add);
        permitsByStation = permits.stream().collect(Collectors.groupingBy(Permit::station));
        inDoubtCount = permits.stream()
                .filter(permit -> permit.state() == PermitState.IN_DOUBT)
                .count();
        pendingOverrideCount = state.getOverrides().stream()
                .filter(override -> override.state() == RuleOverride.State.REQUESTED)
                .count();
        unacknowledgedAlarmCount = state.getListedAlarms().stream()
                .filter(alarm -> alarm.acknowledgedBy() == null)
                .count();
        tripCounts = new int[links.size()];
        for (int device = 0; device < model.getSwitchCount(); device++) {
            OpenSwitch open = topology.getReading(device) == Reading.CLOSED ? null : state.findOpenSwitch(device);
            if (open != null && open.cause() == OpenSwitch.Cause.TRIPPED) {
                tripCounts[model.getPointStation(device)]++;
                if (open.openedAtWallTimeMs() != null) {
                    tripTimesMsByDevice.put(device, open.openedAtWallTimeMs().longValue());
                }
            }
        }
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

    public long getUnacknowledgedAlarmCount() {
        return unacknowledgedAlarmCount;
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
        GridSummary baseSummary = base == null ? null : base.getSummary();
        return new GridOverview(
                version,
                base == null,
                modelHash,
                getSummary().listChangedStations(baseSummary),
                getSummary().listChangedLines(baseSummary));
    }

    public List<StationLink> getLinks(@Nullable GridView base) {
        return IntStream.range(0, links.size())
                .filter(station -> base == null || !links.get(station).hasSameContent(base.links.get(station)))
                .mapToObj(links::get)
                .toList();
    }

    public StationColoring getStation(String stationId) {
        int station = RejectedException.requireIndex(model.getStations(), "station", stationId);
        Map<String, SectionColor> sections = new LinkedHashMap<>();
        for (int node : model.getStationNodes(station)) {
            int section = model.getNodeSection(node);
            sections.put(model.getSectionId(section), coloring.getColor(section));
        }
        Map<String, Reading> readings = new LinkedHashMap<>();
        Map<String, LastKnownValue> lastKnown = new LinkedHashMap<>();
        List<String> sensorsOutOfService = new ArrayList<>();
        List<StationColoring.Trip> trips = new ArrayList<>();
        for (int point : model.getStationPoints(station)) {
            if (tripTimesMsByDevice.containsKey(point)) {
                trips.add(new StationColoring.Trip(
                        model.getPoints().getId(point),
                        Circuits.describeCircuit(model, point),
                        tripTimesMsByDevice.get(point)));
            }
            lastKnown.computeIfAbsent(model.getPoints().getId(point), id -> lastKnownByPoint[point]);
            readings.put(model.getPoints().getId(point), topology.getPublishedReading(point));
            if (!model.isSwitch(point) && topology.isOutOfService(point)) {
                sensorsOutOfService.add(model.getPoints().getId(point));
            }
        }
        List<Tag> stationTags =
                tags.stream().filter(tag -> tag.stations().contains(stationId)).toList();
        Map<String, String> tagSections = new HashMap<>();
        stationTags.forEach(tag -> tagSections.computeIfAbsent(tag.id(), sectionsByTag::get));
        return new StationColoring(
                stationId,
                version,
                modelHash,
                links.get(station),
                sections,
                readings,
                permitsByStation.getOrDefault(stationId, List.of()),
                stationTags,
                sensorsOutOfService,
                lastKnown,
                tagSections,
                shadowStations.contains(stationId),
                trips);
    }

    private GridSummary getSummary() {
        if (summary == null) {
            summary = new GridSummary(topology, coloring, links, tripCounts);
        }
        return summary;
    }
}
