package io.interlock.benchmarks.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.List;
import java.util.function.Predicate;

/** A leader's state machine without replication, whose stations report their normal positions. */
public final class InProcessLeader {
    private final PhysicalGrid field;
    private final List<String> stations;
    private InterlockState state;
    private Decider decider;
    private long nowMs;

    /** The users "first" and "second" have all roles. */
    public InProcessLeader(EncodedModel model, ModelCache models) {
        state = new InterlockState(models);
        decider = new Decider(new StateWriter(state), 1, ArchiveLookup.EMPTY, applied -> {});
        decider.startTerm(0, 0, new EntryContent.NewTerm(false, 0));
        decider.decideBootstrap(new EntryContent.Bootstrap(
                1, model, RuleModes.DEFAULTS, List.of(createAccount("first"), createAccount("second"))));
        GridModel grid = state.getModel();
        field = new PhysicalGrid(
                grid.getDefinition(), device -> grid.getSwitch(device).normalPosition() == Position.CLOSED);
        stations = grid.getDefinition().stations().stream()
                .map(ModelDefinition.Station::id)
                .toList();
        connectStations(stations);
    }

    /** Links each of {@code connected}, and sends its snapshot. */
    public void connectStations(List<String> connected) {
        List<StationReport> reports =
                connected.stream().map(this::createSnapshotReport).toList();
        decider.decideTelemetry(new TelemetryBatch("g1", reports, connected, List.of(), false));
        advanceTime(1, station -> true);
    }

    /** Continues in the next term with the indexes of {@code context}, as a new leader does. */
    public void startTerm(InterlockState context) {
        decider = new Decider(
                new StateWriter(context, state.publishVersion()),
                state.getTerm() + 1,
                ArchiveLookup.EMPTY,
                applied -> {});
        state = context;
        decider.startTerm(++nowMs, nowMs, new EntryContent.NewTerm(false, 0));
    }

    public InterlockState getState() {
        return state;
    }

    public Decider getDecider() {
        return decider;
    }

    public Resource submitRequest(String user, Request request) {
        return decider.decideRequest(new Submission(user, request)).reply();
    }

    /** Advances log time, and then sends a watermark for each station that {@code isReporting}. */
    public void advanceTime(long durationMs, Predicate<String> isReporting) {
        nowMs += durationMs;
        decider.advanceTime(nowMs, nowMs);
        StationReport.Watermark watermark = new StationReport.Watermark(state.getTerm(), nowMs, nowMs);
        List<StationReport> reports = stations.stream()
                .filter(isReporting)
                .map(station -> new StationReport(station, 1, 0, 0, null, List.of(), List.of(), watermark))
                .toList();
        decider.decideTelemetry(new TelemetryBatch("g1", reports, List.of(), List.of(), false));
    }

    private StationReport createSnapshotReport(String station) {
        GridModel model = state.getModel();
        List<StationReport.PointReading> readings = model.getStationPoints(
                        model.getStations().requireIndex(station))
                .intStream()
                .mapToObj(point ->
                        new StationReport.PointReading(model.getPoints().getId(point), readValue(point)))
                .toList();
        return new StationReport(
                station, 1, 0, 0, new StationReport.Snapshot(readings, 1, List.of()), List.of(), List.of(), null);
    }

    private PointValue readValue(int point) {
        GridModel model = state.getModel();
        if (model.isSwitch(point)) {
            return PointValue.valueOf(model.getSwitch(point).normalPosition().name());
        }
        return field.isLive(model.getNodes().getId(model.getNode1(point))) ? PointValue.LIVE : PointValue.DEAD;
    }

    private static EntryContent.Account createAccount(String name) {
        return new EntryContent.Account(new User(name, List.of(Role.values()), true, List.of(), false), List.of());
    }
}
