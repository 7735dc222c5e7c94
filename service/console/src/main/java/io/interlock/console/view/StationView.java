package io.interlock.console.view;

import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.LocalColoring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.Circuits;
import io.interlock.protocol.http.StationColoring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes one station. It reads only that station's entries of the tables, and searches outward for its colors. */
public final class StationView {
    private final InterlockState state;
    private final TopologyState topology;
    private final GridModel model;
    private final Map<String, SectionColor> sections = new LinkedHashMap<>();
    private final Map<String, Reading> readings = new LinkedHashMap<>();
    private final Map<String, LastKnownValue> lastKnown = new LinkedHashMap<>();
    private final Map<String, String> tagSections = new HashMap<>();
    private final List<String> sensorsOutOfService = new ArrayList<>();
    private final List<StationColoring.Trip> trips = new ArrayList<>();
    private final List<Permit> permits = new ArrayList<>();
    private final List<Tag> tags = new ArrayList<>();

    private StationView(InterlockState state) {
        this.state = state;
        topology = state.getTopology();
        model = state.getModel();
    }

    /** Lists permits and tags oldest first. */
    public static StationColoring describeStation(InterlockState state, String stationId) {
        int station = state.requireStation(stationId);
        StationView view = new StationView(state);
        LocalColoring coloring = view.topology.colorLocally(IdIndex.ABSENT, false);
        view.model.getStationNodes(station).forEach(node -> view.addSection(node, coloring));
        view.model.getStationPoints(station).forEach(view::addPoint);
        view.permits.sort(Comparator.comparingLong(Permit::networkVersion));
        view.tags.sort(Comparator.comparingLong(Tag::addedAtWallTimeMs).thenComparing(Tag::id));
        return new StationColoring(
                stationId,
                state.getVersion(),
                state.getEncodedModel().hash(),
                state.getStationLink(station),
                view.sections,
                view.readings,
                view.permits,
                view.tags,
                view.sensorsOutOfService,
                view.lastKnown,
                view.tagSections,
                state.getCommissioning(stationId).isShadow(),
                view.trips,
                new MeasuredLoadings(state).listStationLoadings(station));
    }

    /** Returns null unless the switch {@code device} is open after a trip. */
    static @Nullable OpenSwitch findTrip(InterlockState state, int device) {
        OpenSwitch open =
                state.getTopology().getReading(device) == Reading.CLOSED || state.findLastMovement(device) == null
                        ? null
                        : state.findOpenSwitch(device);
        return open != null && open.cause() == OpenSwitch.Cause.TRIPPED ? open : null;
    }

    private void addSection(int node, LocalColoring coloring) {
        int section = model.getNodeSection(node);
        String sectionId = model.getSectionId(section);
        if (sections.put(
                        sectionId,
                        coloring.deriveColor(model.getSectionNodes(section).getInt(0)))
                == null) {
            for (TagKind kind : List.of(TagKind.HOLD, TagKind.PORTABLE_EARTH)) {
                for (Tag tag : state.getTables().tags().getTargetTags(kind, node)) {
                    tags.add(tag);
                    tagSections.put(tag.id(), sectionId);
                }
            }
        }
    }

    private void addPoint(int point) {
        String id = model.getPoints().getId(point);
        readings.put(id, topology.getPublishedReading(point));
        lastKnown.computeIfAbsent(id, unused -> state.findLastKnownValue(point));
        if (model.isSwitch(point)) {
            addSwitch(point, id);
        } else if (topology.isOutOfService(point)) {
            sensorsOutOfService.add(id);
        }
    }

    private void addSwitch(int device, String id) {
        tags.addAll(state.getTables().tags().getDeviceTags(device));
        topology.getOutstanding(device).stream()
                .flatMap(command -> Stream.ofNullable(state.findOutstandingPermit(command.permitId())))
                .filter(permit -> permit.state().isOutstanding())
                .forEach(permits::add);
        OpenSwitch trip = findTrip(state, device);
        if (trip != null && trip.openedAtWallTimeMs() != null) {
            trips.add(new StationColoring.Trip(id, Circuits.describeCircuit(model, device), trip.openedAtWallTimeMs()));
        }
    }
}
