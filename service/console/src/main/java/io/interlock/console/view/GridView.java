package io.interlock.console.view;

import io.interlock.core.api.PermitState;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.OpenSwitches;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.StationColoring;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The colored grid at one version, detached from the state. It computes each part at its first use, so only a view of the
 * whole grid costs a pass over it. A method with a {@code base} view, which must have the same model, returns only what
 * differs from it. Not thread-safe.
 */
public final class GridView {
    private final InterlockState state;
    private final GridModel model;
    private final Map<String, StationColoring> stationsById = new HashMap<>();
    private final long pendingOverrideCount;
    private final long inDoubtCount;
    private final long unacknowledgedAlarmCount;
    private @Nullable Coloring coloring;
    private @Nullable List<StationLink> links;
    private @Nullable GridSummary summary;
    private int @Nullable [] linePercents;

    public GridView(InterlockState source) {
        this(source, null);
    }

    /** Takes over the indexes and search results of {@code discarded}, which the caller must no longer use. */
    public GridView(InterlockState source, @Nullable GridView discarded) {
        // A context that moves to another model would take a spare one that was prepared for a worker.
        if (discarded == null || !discarded.model.equals(source.getModel())) {
            state = source.copy();
        } else {
            state = discarded.state;
            state.moveToVersion(source.publishVersion());
        }
        model = state.getModel();
        inDoubtCount = state.getTables().permits().getPermitsInField().stream()
                .filter(tracked -> tracked.getPermit().state() == PermitState.IN_DOUBT)
                .count();
        pendingOverrideCount = state.getOverrides().stream()
                .filter(override -> override.state() == RuleOverride.State.REQUESTED)
                .count();
        unacknowledgedAlarmCount = state.getListedAlarms().stream()
                .filter(alarm -> alarm.acknowledgedBy() == null)
                .count();
    }

    public long getVersion() {
        return state.getVersion();
    }

    public long getLogTimeMs() {
        return state.getLogTimeMs();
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
        return state.getEncodedModel()
                .hash()
                .equals(other.state.getEncodedModel().hash());
    }

    public boolean hasStation(String stationId) {
        return model.getStations().findIndex(stationId) != IdIndex.ABSENT;
    }

    public GridColoring getColoring(@Nullable GridView base) {
        Map<String, SectionColor> sections = new LinkedHashMap<>();
        for (int section = 0; section < model.getSectionCount(); section++) {
            SectionColor color = getGridColors().getColor(section);
            if (base == null || !color.equals(base.getGridColors().getColor(section))) {
                sections.put(model.getSectionId(section), color);
            }
        }
        return new GridColoring(getVersion(), base == null, sections);
    }

    public GridOverview getOverview(@Nullable GridView base) {
        GridSummary baseSummary = base == null ? null : base.getSummary();
        return new GridOverview(
                getVersion(),
                base == null,
                state.getEncodedModel().hash(),
                getSummary().listChangedStations(baseSummary),
                getSummary().listChangedLines(baseSummary),
                listChangedLoadings(base));
    }

    private Map<String, Integer> listChangedLoadings(@Nullable GridView base) {
        int[] percents = getLinePercents();
        Map<String, Integer> changed = new LinkedHashMap<>();
        for (int line = 0; line < percents.length; line++) {
            if (percents[line] != (base == null ? GridOverview.UNKNOWN_LOADING : base.getLinePercents()[line])) {
                changed.put(model.getDefinition().lines().get(line).id(), percents[line]);
            }
        }
        return changed;
    }

    private int[] getLinePercents() {
        linePercents = linePercents == null ? new MeasuredLoadings(state).computeLinePercents() : linePercents;
        return linePercents;
    }

    public List<StationLink> getLinks(@Nullable GridView base) {
        List<StationLink> allLinks = getAllLinks();
        return IntStream.range(0, allLinks.size())
                .filter(station -> base == null
                        || !allLinks.get(station)
                                .hasSameContent(base.getAllLinks().get(station)))
                .mapToObj(allLinks::get)
                .toList();
    }

    public StationColoring getStation(String stationId) {
        return stationsById.computeIfAbsent(stationId, id -> StationView.describeStation(state, id));
    }

    private Coloring getGridColors() {
        coloring = coloring == null ? Coloring.colorGrid(state.getTopology()) : coloring;
        return coloring;
    }

    private List<StationLink> getAllLinks() {
        links = links == null ? state.getStationLinks() : links;
        return links;
    }

    private GridSummary getSummary() {
        if (summary == null) {
            int[] tripCounts = new int[model.getStations().size()];
            OpenSwitches.forEachTrippedSwitch(
                    state.getSupervision(),
                    model,
                    device -> tripCounts[model.getPointStation(device)] +=
                            StationView.findTrip(state, device) == null ? 0 : 1);
            summary = new GridSummary(state.getTopology(), getGridColors(), getAllLinks(), tripCounts);
        }
        return summary;
    }
}
