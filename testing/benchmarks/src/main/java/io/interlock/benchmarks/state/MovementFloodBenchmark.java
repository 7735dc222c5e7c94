package io.interlock.benchmarks.state;

import io.interlock.core.analysis.GridScanner;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the state machine under 150,000 movements for each second of log time. Arguments: the station count, and LEVEL_1
 * (no movement tracking), ENFORCING or SHADOW.
 */
public final class MovementFloodBenchmark {
    private static final int BATCH_INTERVAL_MS = 2;
    private static final int STATIONS_PER_BATCH = 100;
    private static final int CHANGES_PER_REPORT = 3;
    private static final int BATCHES_PER_ROUND = 5_000;

    private final InterlockState state = new InterlockState(new ModelCache(ModelCodec::decodeModel));
    private final Decider decider = new Decider(
            new StateWriter(state),
            1,
            ArchiveLookup.EMPTY,
            applied -> this.eventCount += applied.effects().events().size());
    private final Random random = new Random(1);
    private final GridModel model;
    private final long[] sequences;
    private final BitSet movedDevices = new BitSet();
    private long eventCount;
    private long nowMs;

    private enum Mode {
        LEVEL_1,
        ENFORCING,
        SHADOW
    }

    private MovementFloodBenchmark(int stationCount, Mode mode) {
        ModelDefinition definition = GridGenerator.generate(stationCount, 7);
        decider.startTerm(0, 0, new EntryContent.NewTerm(false, 0));

        decider.decideBootstrap(new EntryContent.Bootstrap(
                1,
                ModelCodec.encodeModel(definition),
                RuleModes.DEFAULTS,
                List.of(),
                mode == Mode.LEVEL_1 ? FormatLevel.OLDEST : FormatLevel.NEWEST));
        model = state.getModel();
        sequences = new long[stationCount];
        List<StationSetup> setups = new ArrayList<>();
        List<StationReport> reports = new ArrayList<>();
        for (int station = 0; station < stationCount; station++) {
            String id = model.getStations().getId(station);
            List<StationReport.PointReading> readings = model.getStationPoints(station)
                    .intStream()
                    .mapToObj(point ->
                            new StationReport.PointReading(model.getPoints().getId(point), getValue(point)))
                    .toList();
            reports.add(new StationReport(
                    id, 1, 0, 0, new StationReport.Snapshot(readings, 1, List.of()), List.of(), List.of(), null));
            setups.add(new StationSetup(
                    id,
                    true,
                    mode == Mode.SHADOW,
                    null,
                    readings.stream()
                            .collect(Collectors.toMap(
                                    StationReport.PointReading::point, reading -> random.nextLong()))));
        }
        decider.decideReport(new EntryContent.Setups("g1", setups, List.of()));
        decider.decideTelemetry(new TelemetryBatch(
                "g1", reports, setups.stream().map(StationSetup::station).toList(), List.of(), true));
    }

    public static void main(String[] args) {
        MovementFloodBenchmark benchmark = new MovementFloodBenchmark(Integer.parseInt(args[0]), Mode.valueOf(args[1]));
        for (int round = 0; round < 3; round++) {
            benchmark.runRound();
        }
    }

    private void runRound() {
        eventCount = 0;
        long durationNs = 0;
        for (int batch = 0; batch < BATCHES_PER_ROUND; batch++) {
            nowMs += BATCH_INTERVAL_MS;
            List<StationReport> reports = Stream.generate(this::createReport)
                    .limit(STATIONS_PER_BATCH)
                    .toList();
            long startNs = System.nanoTime();
            decider.advanceTime(nowMs, nowMs);
            decider.decideTelemetry(new TelemetryBatch("g1", reports, List.of(), List.of(), false));
            durationNs += System.nanoTime() - startNs;
        }
        System.out.printf(
                "%d ns per movement, %d events/s; copy %.2f ms, scan %.1f ms, progress %.1f ms, snapshot %d kB%n",
                durationNs / ((long) BATCHES_PER_ROUND * STATIONS_PER_BATCH * CHANGES_PER_REPORT),
                1_000 * eventCount / ((long) BATCHES_PER_ROUND * BATCH_INTERVAL_MS),
                measureMedianMs(state::copy),
                measureMedianMs(() -> new GridScanner().scanGrid(state)),
                measureMedianMs(() -> model.getDefinition()
                        .stations()
                        .forEach(station -> state.getCommissioning(station.id()).getProgress(model))),
                BinaryCodec.encode(state.createSnapshot()).length / 1_000);
    }

    /** Selects low station indices far more often than high ones. */
    private StationReport createReport() {
        int station = (int) (Math.pow(random.nextDouble(), 2) * sequences.length);
        long fromSequence = sequences[station];
        IntList points = model.getStationPoints(station);
        List<StationReport.PointChange> changes = new ArrayList<>();
        while (changes.size() < CHANGES_PER_REPORT) {
            int point = points.getInt(random.nextInt(points.size()));
            if (model.isSwitch(point)) {
                movedDevices.flip(point);
                changes.add(new StationReport.PointChange(
                        ++sequences[station], model.getPoints().getId(point), getValue(point)));
            }
        }
        return new StationReport(
                model.getStations().getId(station),
                1,
                fromSequence,
                sequences[station],
                null,
                changes,
                List.of(),
                new StationReport.Watermark(1, nowMs, nowMs));
    }

    private PointValue getValue(int point) {
        if (!model.isSwitch(point)) {
            return PointValue.LIVE;
        }
        return (model.getSwitch(point).normalPosition() == Position.OPEN) == movedDevices.get(point)
                ? PointValue.CLOSED
                : PointValue.OPEN;
    }

    private static double measureMedianMs(Runnable operation) {
        return LongStream.generate(() -> StateMachineTimings.measureDurationNs(operation))
                        .limit(9)
                        .sorted()
                        .toArray()[4]
                / 1e6;
    }
}
