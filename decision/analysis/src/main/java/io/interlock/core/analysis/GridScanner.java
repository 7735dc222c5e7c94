package io.interlock.core.analysis;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LiveEvidence;
import io.interlock.core.state.log.LiveEvidence.BackFeed;
import io.interlock.core.state.log.StationFindings;
import io.interlock.core.state.supervision.SettledSwitches;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the alarms that need a coloring of the whole grid, and those that have returned to normal. The leader runs it
 * periodically on a worker's state and logs the result, so that applying a reading stays O(1). An unknown reading
 * neither raises nor ends an alarm of the grid.
 */
public final class GridScanner {
    private static final int MAX_NAMED_HOLDS = 5;

    private final OnDelay contradictionDelay = new OnDelay();
    private final LinkScanner links = new LinkScanner();
    private final Map<String, StationFindings> scannedFindingsByStation = new HashMap<>();
    private String scannedModelHash = "";

    /** Returns what changed since the findings in {@code state}, or null. */
    public EntryContent.@Nullable Findings scanGrid(InterlockState state) {
        contradictionDelay.startScan();
        scannedModelHash = state.getEncodedModel().hash();
        scannedFindingsByStation.clear();
        Scan scan = new Scan(state);
        LinkScanner.Scan linkScan = links.startScan(state, scan.alarms);
        List<StationFindings> changed = new ArrayList<>();
        for (ModelDefinition.Station station : state.getModel().getDefinition().stations()) {
            StationFindings previous = state.getSupervision().getFindings(station.id());
            scannedFindingsByStation.put(station.id(), previous);
            LiveEvidence previousEvidence = previous.getLiveEvidenceOrNone();
            LiveEvidence evidence = scan.scanEvidence(previous, previousEvidence);
            StationFindings current = new StationFindings(
                    station.id(),
                    scan.scanLoads(previous, evidence),
                    scan.scanHolds(previous, previousEvidence),
                    scan.scanEarths(previous, previousEvidence),
                    scan.scanSensors(previous),
                    linkScan.scanStation(previous),
                    linkScan.scanFreshness(previous),
                    evidence.equals(LiveEvidence.NONE) ? null : evidence);
            scan.scanRemovedBreakers(station.id());
            if (!current.equals(previous)) {
                changed.add(current);
            }
        }
        StationFindings previous = state.getSupervision().getFindings(Alarm.NO_STATION);
        List<String> gateways = linkScan.scanGateways(previous);
        if (!gateways.equals(previous.gateways())) {
            changed.add(StationFindings.ofGateways(Alarm.NO_STATION, gateways));
        }
        List<String> settled = new SettledSwitches(state.getSupervision(), state.getTables(), state.getLogTimeMs())
                .listSettledSwitches();
        return changed.isEmpty() && scan.alarms.isEmpty() && settled.isEmpty()
                ? null
                : new EntryContent.Findings(changed, scan.alarms, settled);
    }

    /**
     * Returns the last scan's {@code findings} for the later {@code state}, with the baselines that other entries have stored
     * since. Returns null if the model has changed.
     */
    public EntryContent.@Nullable Findings rebaseFindings(EntryContent.Findings findings, InterlockState state) {
        if (!state.getEncodedModel().hash().equals(scannedModelHash)) {
            return null;
        }
        List<StationFindings> stations = new ArrayList<>();
        for (StationFindings found : findings.stations()) {
            StationFindings stored = state.getSupervision().getFindings(found.station());
            StationFindings scanned = scannedFindingsByStation.getOrDefault(
                    found.station(), StationFindings.ofGateways(found.station(), List.of()));
            stations.add(
                    found.station().equals(Alarm.NO_STATION)
                            ? found.withLostIds(stored.lostIds())
                            : found.withAddedBaselines(
                                    subtractIds(stored.deadHolds(), scanned.deadHolds()),
                                    subtractIds(
                                            stored.getLiveEvidenceOrNone().deadSourceSubjects(),
                                            scanned.getLiveEvidenceOrNone().deadSourceSubjects())));
        }
        return new EntryContent.Findings(stations, findings.alarms(), findings.settledSwitches());
    }

    private static List<String> subtractIds(List<String> ids, List<String> removed) {
        if (ids.isEmpty() || removed.isEmpty()) {
            return ids;
        }
        Set<String> removedSet = new HashSet<>(removed);
        return ids.stream().filter(id -> !removedSet.contains(id)).toList();
    }

    /** An earthing switch that may be closed, or a portable earth. {@code isApplied} if that is certain. */
    private record Earth(String id, int node, boolean isSwitch, boolean isApplied) {}

    private final class Scan {
        final List<AlarmChange> alarms = new ArrayList<>();
        private final InterlockState state;
        private final GridModel model;
        private final TopologyState topology;
        private final Energizations grid;
        private final Map<String, List<Tag>> tagsByStation = new HashMap<>();
        /** The last station of {@link #listEarths}, and its result. */
        private String earthsStation = "";

        private List<Earth> earths = List.of();

        Scan(InterlockState state) {
            this.state = state;
            model = state.getModel();
            topology = state.getTopology();
            grid = new Energizations(topology);
            for (Tag tag : state.getTags()) {
                tag.stations()
                        .forEach(station -> tagsByStation
                                .computeIfAbsent(station, key -> new ArrayList<>())
                                .add(tag));
            }
        }

        LiveEvidence scanEvidence(StationFindings station, LiveEvidence previous) {
            List<BackFeed> subjects = new ArrayList<>();
            ObjIntConsumer<String> backFeedCollector = collectBackFeeds(previous.backFedSubjects(), subjects);
            List<String> deadSourceSubjects = new ArrayList<>();
            ObjIntConsumer<String> subjectCollector = (id, node) -> {
                backFeedCollector.accept(id, node);
                if (previous.deadSourceSubjects().contains(id)
                        ? !grid.reachesLiveSensor(node)
                        : grid.reachesSource(node) && grid.reachesOnlyDeadSensors(node)) {
                    deadSourceSubjects.add(id);
                }
            };
            listTags(station, TagKind.HOLD)
                    .forEach(hold -> subjectCollector.accept(hold.id(), state.findTagTarget(hold)));
            for (Earth earth : listEarths(station)) {
                if (earth.isApplied()
                        || previous.isBackFedSubject(earth.id())
                        || previous.deadSourceSubjects().contains(earth.id())) {
                    subjectCollector.accept(earth.id(), earth.node());
                }
                if (isNewlySuppliedWithoutLiveSensor(earth, station) && !deadSourceSubjects.contains(earth.id())) {
                    deadSourceSubjects.add(earth.id());
                }
            }
            List<BackFeed> loads = new ArrayList<>();
            visitCustomers(station, collectBackFeeds(previous.backFedLoads(), loads));
            return new LiveEvidence(subjects, loads, deadSourceSubjects);
        }

        /** The alarm of such an earth rests on its source alone, so a sensor that later reads live is new evidence. */
        private boolean isNewlySuppliedWithoutLiveSensor(Earth earth, StationFindings previous) {
            return earth.isApplied()
                    && !previous.liveEarths().contains(earth.id())
                    && grid.reachesSource(earth.node())
                    && !grid.reachesLiveSensor(earth.node());
        }

        /** Returns a visitor that adds a node's back-feed to {@code backFeeds} until a source, a dead sensor or an open switch ends it. */
        private ObjIntConsumer<String> collectBackFeeds(List<BackFeed> previousBackFeeds, List<BackFeed> backFeeds) {
            return (id, node) -> {
                Optional<BackFeed> previous = previousBackFeeds.stream()
                        .filter(backFeed -> backFeed.id().equals(id))
                        .findFirst();
                if (previous.isPresent()
                        ? grid.reachesSource(node) || grid.readsDead(node)
                        : grid.mayReachSource(node)) {
                    return;
                }
                int sensor = grid.findLiveSensor(node);
                if (sensor != IdIndex.ABSENT) {
                    backFeeds.add(new BackFeed(id, model.getPoints().getId(sensor)));
                } else {
                    previous.filter(backFeed -> mayStillFeed(backFeed.sensor(), node))
                            .ifPresent(backFeeds::add);
                }
            };
        }

        private boolean mayStillFeed(String sensorId, int node) {
            int sensor = model.getPoints().findIndex(sensorId);
            return sensor != IdIndex.ABSENT
                    && topology.getReading(sensor) != Reading.DEAD
                    && grid.mayReachNode(node, model.getNode1(sensor));
        }

        /** Returns whether {@code node} is live for another cause than the back-feed of {@code id} that is already known. */
        private boolean hasNewSupply(String id, int node, LiveEvidence previous) {
            return grid.reachesSource(node) || (grid.reachesLiveSensor(node) && !previous.isBackFedSubject(id));
        }

        private boolean hasSourceTurnedLive(String id, int node, LiveEvidence previous) {
            return previous.deadSourceSubjects().contains(id) && grid.reachesLiveSensor(node);
        }

        /** Lists the earthing switches that may be closed, and then the portable earths. */
        private List<Earth> listEarths(StationFindings station) {
            if (!station.station().equals(earthsStation)) {
                earthsStation = station.station();
                earths = new ArrayList<>();
                IntList points = getPoints(station);
                for (int index = 0; index < points.size(); index++) {
                    int point = points.getInt(index);
                    if (model.isSwitch(point)
                            && model.getSwitchKind(point) == SwitchKind.EARTHING_SWITCH
                            && topology.getReading(point) != Reading.OPEN) {
                        earths.add(new Earth(
                                model.getPoints().getId(point),
                                model.getNode1(point),
                                true,
                                topology.getReading(point) == Reading.CLOSED));
                    }
                }
                listTags(station, TagKind.PORTABLE_EARTH)
                        .forEach(tag -> earths.add(new Earth(tag.id(), state.findTagTarget(tag), false, true)));
            }
            return earths;
        }

        /** Passes the id and the node of each customer of {@code station} to {@code visitor}. */
        private void visitCustomers(StationFindings station, ObjIntConsumer<String> visitor) {
            int index = model.getStations().requireIndex(station.station());
            for (int node = model.getFirstNode(index); node < model.getFirstNode(index + 1); node++) {
                IntList loads = model.getNodeCustomers(node);
                for (int position = 0; position < loads.size(); position++) {
                    visitor.accept(model.getLoads().getId(loads.getInt(position)), node);
                }
            }
        }

        List<String> scanLoads(StationFindings previous, LiveEvidence evidence) {
            Set<String> previouslySupplied = new HashSet<>(previous.suppliedLoads());
            List<String> supplied = new ArrayList<>();
            List<String> unsupplied = new ArrayList<>();
            visitCustomers(previous, (id, node) -> {
                // A live sensor without a source is a back-feed or a failed sensor, not a supply.
                boolean isDead = !grid.mayReachSource(node) || grid.isDead(node) || evidence.isBackFedLoad(id);
                (!isDead && (grid.isLive(node) || previouslySupplied.contains(id)) ? supplied : unsupplied).add(id);
            });
            List<String> lost =
                    unsupplied.stream().filter(previouslySupplied::contains).toList();
            retainSubjects(AlarmCode.LOADS_LOST, previous.station(), unsupplied);
            raiseAlarm(AlarmCode.LOADS_LOST, previous, List.of(), lost, "These loads lost their supply.");
            return supplied;
        }

        List<String> scanHolds(StationFindings previous, LiveEvidence previousEvidence) {
            Set<String> previouslyDead = new HashSet<>(previous.deadHolds());
            List<String> dead = new ArrayList<>();
            List<String> notDead = new ArrayList<>();
            List<Tag> energized = new ArrayList<>();
            for (Tag hold : listTags(previous, TagKind.HOLD)) {
                int node = state.findTagTarget(hold);
                boolean wasDead = previouslyDead.contains(hold.id());
                if ((wasDead && hasNewSupply(hold.id(), node, previousEvidence))
                        || hasSourceTurnedLive(hold.id(), node, previousEvidence)) {
                    energized.add(hold);
                } else if (wasDead || grid.isDead(node)) {
                    dead.add(hold.id());
                }
                if (!grid.isProvenDead(node)) {
                    notDead.add(hold.id());
                }
            }
            retainSubjects(AlarmCode.HELD_SECTION_LIVE, previous.station(), notDead);
            raiseAlarm(
                    AlarmCode.HELD_SECTION_LIVE,
                    previous,
                    List.of(),
                    energized.stream().map(Tag::id).toList(),
                    "Warn the crews. Live again: "
                            + energized.stream()
                                    .limit(MAX_NAMED_HOLDS)
                                    .map(this::describeHold)
                                    .collect(Collectors.joining("; "))
                            + (energized.size() > MAX_NAMED_HOLDS ? "; and others." : "."));
            return dead;
        }

        private String describeHold(Tag hold) {
            return model.describeSection(model.getNodeSection(state.findTagTarget(hold))) + ", held by "
                    + hold.owners().getFirst();
        }

        List<String> scanEarths(StationFindings previous, LiveEvidence previousEvidence) {
            Set<String> previouslyLive = new HashSet<>(previous.liveEarths());
            List<String> live = new ArrayList<>();
            List<String> notDead = new ArrayList<>();
            List<String> energizedSwitches = new ArrayList<>();
            List<String> energizedTags = new ArrayList<>();
            for (Earth earth : listEarths(previous)) {
                boolean wasLive = previouslyLive.contains(earth.id());
                if ((!wasLive && earth.isApplied() && hasNewSupply(earth.id(), earth.node(), previousEvidence))
                        || hasSourceTurnedLive(earth.id(), earth.node(), previousEvidence)) {
                    (earth.isSwitch() ? energizedSwitches : energizedTags).add(earth.id());
                    live.add(earth.id());
                } else if (wasLive && !grid.isDead(earth.node())) {
                    live.add(earth.id());
                }
                if (!grid.isProvenDead(earth.node())) {
                    notDead.add(earth.id());
                }
            }
            retainSubjects(AlarmCode.EARTHED_SECTION_LIVE, previous.station(), notDead);
            raiseAlarm(
                    AlarmCode.EARTHED_SECTION_LIVE,
                    previous,
                    energizedSwitches,
                    energizedTags,
                    "These earths are on a live section.");
            return live;
        }

        List<String> scanSensors(StationFindings previous) {
            List<String> sensors = new ArrayList<>();
            IntList points = getPoints(previous);
            for (int index = 0; index < points.size(); index++) {
                int point = points.getInt(index);
                if (!model.isSwitch(point) && !topology.isOutOfService(point)) {
                    String id = model.getPoints().getId(point);
                    if (previous.contradictingSensors().contains(id)
                            ? !isConsistent(point)
                            : isContradicting(point) && contradictionDelay.reportCondition(id, state.getLogTimeMs())) {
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

        /** A breaker that a model update has removed never closes again. */
        void scanRemovedBreakers(String station) {
            for (AlarmCode code : List.of(AlarmCode.TRIP, AlarmCode.REPEATED_TRIP)) {
                Alarm alarm = state.findAlarm(code, station);
                if (alarm != null) {
                    retainSubjects(
                            code,
                            station,
                            alarm.points().stream()
                                    .filter(id -> isStationSwitch(station, id))
                                    .toList());
                }
            }
        }

        private boolean isStationSwitch(String station, String pointId) {
            int point = model.getPoints().findIndex(pointId);
            return point != IdIndex.ABSENT
                    && model.isSwitch(point)
                    && model.getSwitch(point).station().equals(station);
        }

        private boolean isContradicting(int sensor) {
            return switch (topology.getReading(sensor)) {
                case DEAD -> grid.reachesSource(model.getNode1(sensor));
                case LIVE ->
                    !grid.mayReachSource(model.getNode1(sensor))
                            && !grid.mayReachFollowingSource(model.getNode1(sensor));
                default -> false;
            };
        }

        private boolean isConsistent(int sensor) {
            return switch (topology.getReading(sensor)) {
                case DEAD -> !grid.mayReachSource(model.getNode1(sensor));
                case LIVE -> grid.reachesSource(model.getNode1(sensor));
                default -> false;
            };
        }

        private IntList getPoints(StationFindings station) {
            return model.getStationPoints(model.getStations().requireIndex(station.station()));
        }

        private List<Tag> listTags(StationFindings station, TagKind kind) {
            return tagsByStation.getOrDefault(station.station(), List.of()).stream()
                    .filter(tag -> tag.kind() == kind)
                    .toList();
        }

        /** Returns the subjects of an alarm to normal, except {@code abnormalIds}. */
        private void retainSubjects(AlarmCode code, String station, List<String> abnormalIds) {
            Alarm alarm = state.findAlarm(code, station);
            if (alarm != null) {
                List<String> points = subtractIds(alarm.points(), abnormalIds);
                List<String> elements = subtractIds(alarm.elements(), abnormalIds);
                if (!points.isEmpty() || !elements.isEmpty()) {
                    alarms.add(AlarmChange.createWithdrawal(code, station, points, elements));
                }
            }
        }

        private void raiseAlarm(
                AlarmCode code, StationFindings station, List<String> points, List<String> elements, String message) {
            if (!points.isEmpty() || !elements.isEmpty()) {
                alarms.add(AlarmChange.createRaise(code, station.station(), points, elements, message));
            }
        }
    }
}
