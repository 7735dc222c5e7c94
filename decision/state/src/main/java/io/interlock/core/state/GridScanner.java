package io.interlock.core.state;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.StationFindings;
import io.interlock.core.state.table.CompiledModel;
import io.interlock.core.state.table.TagTable;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the alarms that need a coloring of the whole grid. The leader runs it periodically on a copy of the state and
 * logs the result, so that applying a reading stays O(1).
 */
public final class GridScanner {
    private static final long CONTRADICTION_DELAY_MS = 5_000;

    private Map<String, Long> contradictionStartMsBySensor = Map.of();

    /** Returns what changed since the findings in {@code state}, or null. */
    public EntryContent.@Nullable Findings scanGrid(InterlockState state) {
        Scan scan = new Scan(state);
        List<StationFindings> changed = new ArrayList<>();
        for (ModelDefinition.Station station : state.getModel().getDefinition().stations()) {
            StationFindings previous = state.getSupervision().getFindings(station.id());
            StationFindings current = new StationFindings(
                    station.id(),
                    scan.scanLoads(previous),
                    scan.scanHolds(previous),
                    scan.scanEarths(previous),
                    scan.scanSensors(previous));
            if (!current.equals(previous)) {
                changed.add(current);
            }
        }
        contradictionStartMsBySensor = scan.contradictions;
        return changed.isEmpty() ? null : new EntryContent.Findings(changed, scan.alarms);
    }

    /** Colors the grid as if the sensors that read {@code liveReading} were live, and all others dead. */
    private static Coloring colorGrid(TopologyState topology, @Nullable Reading liveReading) {
        TopologyState copy = topology.copy();
        GridModel model = topology.getModel();
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            copy.setReading(sensor, topology.getReading(sensor) == liveReading ? Reading.LIVE : Reading.DEAD);
        }
        return Coloring.colorGrid(copy);
    }

    private static List<String> subtractIds(List<String> ids, List<String> removed) {
        return ids.stream().filter(id -> !removed.contains(id)).toList();
    }

    private final class Scan {
        final List<AlarmChange> alarms = new ArrayList<>();
        final Map<String, Long> contradictions = new HashMap<>();
        private final long logTimeMs;
        private final GridModel model;
        private final CompiledModel compiled;
        private final TopologyState topology;
        private final Coloring bySources;
        private final Coloring bySourcesAndLiveSensors;
        private final Coloring bySourcesAndDeadSensors;
        private final Map<String, List<Tag>> tagsByStation = new HashMap<>();

        Scan(InterlockState state) {
            logTimeMs = state.getLogTimeMs();
            model = state.getModel();
            compiled = state.getTables().grid().getCompiledModel();
            topology = state.getTopology();
            bySources = colorGrid(topology, null);
            bySourcesAndLiveSensors = colorGrid(topology, Reading.LIVE);
            bySourcesAndDeadSensors = colorGrid(topology, Reading.DEAD);
            for (Tag tag : state.getTags()) {
                tag.stations()
                        .forEach(station -> tagsByStation
                                .computeIfAbsent(station, key -> new ArrayList<>())
                                .add(tag));
            }
        }

        List<String> scanLoads(StationFindings previous) {
            List<String> supplied = new ArrayList<>();
            List<String> lost = new ArrayList<>();
            for (int node : model.getStationNodes(model.getStations().requireIndex(previous.station()))) {
                for (int load : model.getNodeCustomers(node)) {
                    String id = model.getLoads().getId(load);
                    boolean isLive = bySourcesAndLiveSensors.isEnergized(node);
                    boolean isDead =
                            !bySources.mayBeEnergized(node) || (!isLive && bySourcesAndDeadSensors.isEnergized(node));
                    if (previous.suppliedLoads().contains(id) || (isLive && !isDead)) {
                        (isDead ? lost : supplied).add(id);
                    }
                }
            }
            raiseAlarm(AlarmCode.LOADS_LOST, previous, List.of(), lost, "These loads lost their supply.");
            return supplied;
        }

        List<String> scanHolds(StationFindings previous) {
            List<String> energized = listTags(previous, TagKind.HOLD, true).stream()
                    .filter(previous.deadHolds()::contains)
                    .toList();
            raiseAlarm(
                    AlarmCode.HELD_SECTION_LIVE,
                    previous,
                    List.of(),
                    energized,
                    "The sections of these holds became live. Warn their crews.");
            return listTags(previous, TagKind.HOLD, false);
        }

        List<String> scanEarths(StationFindings previous) {
            List<String> switches = new ArrayList<>();
            for (int point : getPoints(previous)) {
                if (topology.getReading(point) == Reading.CLOSED
                        && model.getSwitchKind(point) == SwitchKind.EARTHING_SWITCH
                        && bySourcesAndLiveSensors.isEnergized(model.getNode1(point))) {
                    switches.add(model.getPoints().getId(point));
                }
            }
            List<String> tags = listTags(previous, TagKind.PORTABLE_EARTH, true);
            raiseAlarm(
                    AlarmCode.EARTHED_SECTION_LIVE,
                    previous,
                    subtractIds(switches, previous.liveEarths()),
                    subtractIds(tags, previous.liveEarths()),
                    "These earths are on a live section.");
            return Stream.concat(switches.stream(), tags.stream()).toList();
        }

        List<String> scanSensors(StationFindings previous) {
            List<String> sensors = new ArrayList<>();
            for (int point : getPoints(previous)) {
                if (isContradicting(point)) {
                    String id = model.getPoints().getId(point);
                    long startMs = contradictionStartMsBySensor.getOrDefault(id, logTimeMs);
                    contradictions.put(id, startMs);
                    if (logTimeMs - startMs >= CONTRADICTION_DELAY_MS
                            || previous.contradictingSensors().contains(id)) {
                        sensors.add(id);
                    }
                }
            }
            AlarmCode code = AlarmCode.VOLTAGE_CONTRADICTS_TOPOLOGY;
            raiseAlarm(
                    code,
                    previous,
                    subtractIds(sensors, previous.contradictingSensors()),
                    List.of(),
                    "These sensors read dead although connected to a source, or live although not. Check their addresses and scaling, and the model.");
            List<String> ended = subtractIds(previous.contradictingSensors(), sensors);
            if (!ended.isEmpty()) {
                alarms.add(AlarmChange.createWithdrawal(code, previous.station(), ended, List.of()));
            }
            return sensors;
        }

        private boolean isContradicting(int point) {
            return switch (topology.getReading(point)) {
                case DEAD -> !topology.isOutOfService(point) && bySources.isEnergized(model.getNode1(point));
                case LIVE -> !topology.isOutOfService(point) && !bySources.mayBeEnergized(model.getNode1(point));
                default -> false;
            };
        }

        private IntList getPoints(StationFindings station) {
            return model.getStationPoints(model.getStations().requireIndex(station.station()));
        }

        private List<String> listTags(StationFindings station, TagKind kind, boolean isLive) {
            return tagsByStation.getOrDefault(station.station(), List.of()).stream()
                    .filter(tag -> tag.kind() == kind
                            && bySourcesAndLiveSensors.isEnergized(TagTable.findTarget(tag, compiled)) == isLive)
                    .map(Tag::id)
                    .toList();
        }

        private void raiseAlarm(
                AlarmCode code, StationFindings station, List<String> points, List<String> elements, String message) {
            if (!points.isEmpty() || !elements.isEmpty()) {
                alarms.add(AlarmChange.createRaise(code, station.station(), points, elements, message));
            }
        }
    }
}
