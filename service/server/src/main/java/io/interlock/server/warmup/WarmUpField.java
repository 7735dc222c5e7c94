package io.interlock.server.warmup;

import io.interlock.core.api.Permit;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.Decider;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.state.InterlockState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stations of a {@link DecisionWarmUp}. They report to a {@link Decider} whose log time stays at 0. */
final class WarmUpField {
    static final long TERM = 1;
    static final long INCARNATION = 1;
    private static final long EPOCH = 1;
    private static final String GATEWAY = "warm-up";

    private final InterlockState state;
    private final GridModel model;
    private final Decider decider;
    private final PointValue[] values;
    private final long[] sequences;
    private final BitSet linkedStations = new BitSet();

    /** Reports the normal state of all stations. */
    WarmUpField(InterlockState state, Decider decider) {
        this.state = state;
        this.decider = decider;
        model = state.getModel();
        sequences = new long[model.getStations().size()];
        values = new PointValue[model.getPoints().size()];
        Arrays.fill(values, PointValue.LIVE);
        for (int device = 0; device < model.getSwitchCount(); device++) {
            values[device] =
                    model.getSwitch(device).normalPosition() == Position.CLOSED ? PointValue.CLOSED : PointValue.OPEN;
        }
        for (int station = 0; station < sequences.length; station++) {
            connectStation(station);
        }
        updateSensors();
    }

    PointValue getValue(int point) {
        return values[point];
    }

    void setValue(int point, PointValue value) {
        if (values[point] != value) {
            reportChange(point, value, null);
        }
    }

    /** Reports a trip and a reclosing of each closed breaker of {@code station}, which must be linked. */
    void cycleBreakers(int station) {
        List<PointChange> changes = new ArrayList<>();
        model.getStationPoints(station)
                .intStream()
                .filter(point -> values[point] == PointValue.CLOSED && model.getSwitchKind(point) == SwitchKind.BREAKER)
                .forEach(breaker -> {
                    for (PointValue value : List.of(PointValue.OPEN, PointValue.CLOSED)) {
                        changes.add(new PointChange(
                                sequences[station] + changes.size() + 1,
                                model.getPoints().getId(breaker),
                                value));
                    }
                });
        sendReport(station, null, changes, List.of());
    }

    void startMovement(Permit permit) {
        reportChange(model.getPoints().requireIndex(permit.device()), PointValue.INTERMEDIATE, permit.id());
    }

    void endMovement(Permit permit) {
        int device = model.getPoints().requireIndex(permit.device());
        connectStation(model.getPointStation(device));
        reportChange(device, permit.action() == Action.CLOSE ? PointValue.CLOSED : PointValue.OPEN, permit.id());
    }

    void connectStation(int station) {
        if (!linkedStations.get(station)) {
            linkedStations.set(station);
            List<PointReading> readings = model.getStationPoints(station)
                    .intStream()
                    .mapToObj(point -> new PointReading(model.getPoints().getId(point), values[point]))
                    .toList();
            sendReport(station, new Snapshot(readings, INCARNATION, List.of()), List.of(), List.of());
        }
    }

    void disconnectStation(int station) {
        linkedStations.clear(station);
        decider.decideTelemetry(new TelemetryBatch(
                GATEWAY, List.of(), List.of(), List.of(model.getStations().getId(station)), false));
    }

    /** Makes each sensor live if it may reach a source. The cost is linear in the size of the grid. */
    void updateSensors() {
        ComponentLabels labels = ComponentLabels.labelPossible(state.getTopology());
        BitSet liveLabels = new BitSet();
        model.getDefinition()
                .sources()
                .forEach(source ->
                        liveLabels.set(labels.getLabel(model.getNodes().requireIndex(source.node()))));
        for (int sensor = model.getSwitchCount(); sensor < values.length; sensor++) {
            setValue(
                    sensor,
                    liveLabels.get(labels.getLabel(model.getNode1(sensor))) ? PointValue.LIVE : PointValue.DEAD);
        }
    }

    private void reportChange(int point, PointValue value, @Nullable String acknowledgedPermitId) {
        values[point] = value;
        int station = model.getPointStation(point);
        if (linkedStations.get(station)) {
            long sequence = sequences[station] + 1;
            List<CommandReport> commands = acknowledgedPermitId == null
                    ? List.of()
                    : List.of(new CommandReport(sequence, acknowledgedPermitId, CommandStatus.ACKNOWLEDGED, ""));
            sendReport(
                    station,
                    null,
                    List.of(new PointChange(
                            sequence + commands.size(), model.getPoints().getId(point), value)),
                    commands);
        }
    }

    private void sendReport(
            int station, @Nullable Snapshot snapshot, List<PointChange> changes, List<CommandReport> commands) {
        String id = model.getStations().getId(station);
        long fromSequence = sequences[station];
        sequences[station] += changes.size() + commands.size();
        StationReport report = new StationReport(
                id, EPOCH, fromSequence, sequences[station], snapshot, changes, commands, new Watermark(TERM, 0, 0));
        decider.decideTelemetry(new TelemetryBatch(
                GATEWAY, List.of(report), snapshot == null ? List.of() : List.of(id), List.of(), false));
    }
}
