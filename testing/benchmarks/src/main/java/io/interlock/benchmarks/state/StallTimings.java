package io.interlock.benchmarks.state;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.protocol.codec.ModelCodec;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Times the operations that hold the state thread for longest, in thread CPU time, each with the permit that follows it.
 * Arguments: the station count and the number of rounds. For each 420 stations the state has 1,000 permits, a fifth of them
 * dispatched, 500 holds and 1,000 tags. See journal/state-versions.md.
 */
public final class StallTimings {
    private static final int LOST_STATION_COUNT = 100;

    private final ModelCache models = new ModelCache(ModelCodec::decodeModel);
    private final Map<String, DoubleList> samplesMsByLabel = new LinkedHashMap<>();
    private final Random random = new Random(1);
    private final ModelDefinition definition;
    private final List<EncodedModel> encodedModels;
    final InProcessLeader leader;

    StallTimings(int stationCount) {
        definition = StormEquipment.addToModel(GridGenerator.generate(stationCount, 1));
        encodedModels = List.of(ModelCodec.encodeModel(definition), ModelCodec.encodeModel(addSpareBay(definition)));
        leader = new InProcessLeader(encodedModels.getFirst(), models);
        int scale = Math.max(1, stationCount / 420);
        for (int index = 0; index < 500 * scale; index++) {
            addHold();
            addTag(new Request.AddTag(
                    null, TagKind.DO_NOT_OPERATE, selectSwitch().id(), null, null, "timing"));
            addTag(new Request.AddTag(
                    null, TagKind.DO_NOT_OPERATE, selectSwitch().id(), null, null, "timing"));
        }
        while (leader.getState().getOutstandingPermitCount() < 1_000 * scale) {
            requestPermit(random.nextBoolean() ? "first" : "second", random.nextInt(5) == 0);
        }
    }

    public static void main(String[] args) {
        StallTimings timings = new StallTimings(Integer.parseInt(args[0]));
        int roundCount = Integer.parseInt(args[1]);
        for (int round = 0; round < roundCount; round++) {
            timings.runRound(round);
        }
        timings.samplesMsByLabel.forEach((label, samplesMs) -> {
            double firstMs = samplesMs.getDouble(0);
            samplesMs.sort(null);
            System.out.printf(
                    "%-36s first %8.3f, median %8.3f, max %8.3f ms%n",
                    label,
                    firstMs,
                    samplesMs.getDouble(samplesMs.size() / 2),
                    samplesMs.getDouble(samplesMs.size() - 1));
        });
    }

    private void runRound(int round) {
        for (int index = 0; index < 200; index++) {
            measure("permit and cancellation", this::issueAndCancel);
            measure("publication", leader.getState()::publishVersion);
            measure("watermarks of all stations", () -> leader.advanceTime(0, station -> true));
        }
        measure("hold", this::addHold);

        InterlockState standby = leader.getState().publishVersion().openState();
        completeIndexes(standby);
        measureStall("leader change", () -> leader.startTerm(standby));

        AdminChange change = (AdminChange) leader.submitRequest(
                "first", new Request.ProposeModel(null, encodedModels.get((round + 1) % 2), "timing"));
        StateQueries.prepareContexts(leader.getState().publishVersion(), encodedModels.get((round + 1) % 2), 1);
        IntStream.range(0, 200).forEach(index -> issueAndCancel());
        measureStall(
                "activation", () -> leader.submitRequest("second", new Request.ApproveChange(null, change.id(), null)));

        List<String> lostStations = random.ints(0, definition.stations().size())
                .distinct()
                .limit(LOST_STATION_COUNT)
                .mapToObj(station -> definition.stations().get(station).id())
                .toList();
        measureStall(
                "100 stations lose their link",
                () -> leader.getDecider()
                        .decideTelemetry(new TelemetryBatch("g1", List.of(), List.of(), lostStations, false)));
        leader.connectStations(lostStations);
        completeIndexes(leader.getState());

        Predicate<String> isReporting = station -> station.hashCode() % 2 == 0;
        leader.advanceTime(StationLink.MAX_AGE_MS / 2, isReporting);
        measureStall(
                "half of the stations turn stale",
                () -> leader.advanceTime(StationLink.MAX_AGE_MS / 2 + 1, isReporting));
        measureStall("half of the stations turn fresh", () -> leader.advanceTime(1, station -> true));
        completeIndexes(leader.getState());
        if (round % 4 == 0) {
            measureStall(
                    "all stations turn stale", () -> leader.advanceTime(StationLink.MAX_AGE_MS + 1, station -> false));
            measureStall("all stations turn fresh", () -> leader.advanceTime(1, station -> true));
            completeIndexes(leader.getState());
        }
    }

    static void completeIndexes(InterlockState state) {
        while (!StateQueries.updateIndexes(state)) {
            // Each call does a bounded part of the work.
        }
    }

    private void measureStall(String label, Runnable operation) {
        measure(label, operation);
        measure(label + ": next", this::issueAndCancel);
    }

    private void measure(String label, Runnable operation) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        operation.run();
        long durationNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        samplesMsByLabel.computeIfAbsent(label, key -> new DoubleArrayList()).add(durationNs / 1e6);
    }

    /** Repeats until a command is permitted. Without a fresh station, only an opening is. */
    private void issueAndCancel() {
        Decision decision = requestPermit("first", false);
        while (decision.permit() == null) {
            decision = requestPermit("first", false);
        }
        leader.submitRequest(
                "first", new Request.CancelPermit(null, decision.permit().id()));
    }

    private Decision requestPermit(String user, boolean dispatch) {
        return (Decision) leader.submitRequest(user, createCommand(dispatch));
    }

    Request createCommand(boolean dispatch) {
        ModelDefinition.Switch device = selectSwitch();
        Action action = device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
        return new Request.Command("timing", device.id(), action, false, null, dispatch);
    }

    private void addHold() {
        String line = definition
                .lines()
                .get(random.nextInt(definition.lines().size()))
                .id();
        addTag(new Request.AddTag(null, TagKind.HOLD, null, null, line, "timing"));
    }

    private void addTag(Request.AddTag request) {
        try {
            leader.submitRequest(random.nextBoolean() ? "first" : "second", request);
        } catch (RejectedException e) {
            // A tag that conflicts with a dispatched command is a valid sample.
            if (e.getRejection().kind() != Rejection.Kind.CONFLICT) {
                throw e;
            }
        }
    }

    private ModelDefinition.Switch selectSwitch() {
        return definition.switches().get(random.nextInt(definition.switches().size()));
    }

    /** The bay is in the first station, so it shifts nearly every index. */
    private static ModelDefinition addSpareBay(ModelDefinition model) {
        ModelDefinition.Node neighbor = model.nodes().getFirst();
        List<ModelDefinition.Node> nodes = new ArrayList<>(model.nodes());
        List<ModelDefinition.Switch> switches = new ArrayList<>(model.switches());
        nodes.addFirst(new ModelDefinition.Node("spare.1", null, neighbor.station(), neighbor.nominalKv()));
        nodes.addFirst(new ModelDefinition.Node("spare.2", null, neighbor.station(), neighbor.nominalKv()));
        switches.addFirst(new ModelDefinition.Switch(
                "spare.Q0", null, neighbor.station(), SwitchKind.BREAKER, "spare.1", "spare.2", Position.OPEN, false));
        return new ModelDefinition(
                model.format(),
                model.stations(),
                nodes,
                switches,
                model.lines(),
                model.transformers(),
                model.sources(),
                model.loads(),
                model.voltageSensors());
    }
}
