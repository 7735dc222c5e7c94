package io.interlock.benchmarks.trace;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.state.table.RecentMovements;
import io.interlock.generator.physics.Outages;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.generator.storm.Storm;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The stations of a generated trace: their true positions, their faults, and the readings that they report. */
final class TraceField {
    /** On average, each line trips once in this time. */
    private static final double LINE_TRIP_PERIOD_MS = 700_000;

    /** On average, each station that is silent by itself is replaced by another after this time. */
    private static final double SILENCE_PERIOD_MS = 60_000;

    private static final long RECLOSE_WINDOW_MS = 32_000;

    final IntList trippedBreakers = new IntArrayList();
    private final TraceWriter writer;
    private final TraceTimeline events;
    private final Random random;
    private final GridModel model;
    private final ModelDefinition definition;
    private final PhysicalGrid grid;
    private final BitSet silentStations = new BitSet();

    private final Int2IntOpenHashMap movementCounts = new Int2IntOpenHashMap();
    private final BitSet badDevices = new BitSet();
    private final BitSet travelingDevices = new BitSet();
    private final Int2ObjectMap<List<Runnable>> completionsByStation = new Int2ObjectOpenHashMap<>();

    TraceField(TraceWriter writer, TraceTimeline events, Random random) {
        this.writer = writer;
        this.events = events;
        this.random = random;
        model = writer.getState().getModel();
        definition = sortNodes(model);
        grid = new PhysicalGrid(definition, device -> model.getSwitch(device).normalPosition() == Position.CLOSED);
    }

    /** Returns the definition with its nodes in the order of {@code model}, so that the physics uses the same indices. */
    private static ModelDefinition sortNodes(GridModel model) {
        ModelDefinition original = model.getDefinition();
        return new ModelDefinition(
                original.format(),
                original.stations(),
                IntStream.range(0, model.getNodes().size())
                        .mapToObj(model::getNode)
                        .toList(),
                original.switches(),
                original.lines(),
                original.transformers(),
                original.sources(),
                original.loads(),
                original.voltageSensors());
    }

    boolean isLive(int node) {
        return grid.isLive(node);
    }

    boolean isSilent(int station) {
        return silentStations.get(station);
    }

    void startBlackout() {
        Outages outages = new Outages(definition, grid, this::tripBreaker);
        outages.blackOutRegion(random);
        outages.splitGrid(random);
    }

    void startStorm(int silentPercent, int holdCount) {
        Storm storm = Storm.generate(definition, silentPercent, random.nextLong());
        storm.getChangedPositions()
                .forEach((id, position) -> moveDevice(model.getPoints().requireIndex(id), position == Position.CLOSED));
        storm.trippedBreakers()
                .forEach(id -> trippedBreakers.add(model.getPoints().requireIndex(id)));
        storm.badQualityDevices().stream()
                .mapToInt(model.getPoints()::requireIndex)
                .forEach(device -> {
                    badDevices.set(device);
                    reportPoint(device);
                });
        storm.holdNodes().stream()
                .limit(holdCount)
                .forEach(id ->
                        writer.writeHold(model.getNodeSection(model.getNodes().requireIndex(id)), true));
        storm.getSilentStations().forEach(id -> setSilent(model.getStations().requireIndex(id), true));
        IntList scattered = IntArrayList.toList(
                storm.scatteredSilentStations().stream().mapToInt(model.getStations()::requireIndex));
        if (!scattered.isEmpty()) {
            events.scheduleRepeatedEvent(SILENCE_PERIOD_MS / scattered.size(), () -> replaceSilentStation(scattered));
        }
        events.scheduleRepeatedEvent(LINE_TRIP_PERIOD_MS / definition.lines().size(), () -> tripLine(true));
    }

    /** Starts the auto-reclose of the breakers that have tripped so far. */
    void startRecloseWindows() {
        trippedBreakers.forEach(this::startRecloseWindow);
    }

    void silenceHalfOfTheStations() {
        IntStream.range(0, model.getStations().size())
                .filter(station -> random.nextBoolean())
                .forEach(station -> setSilent(station, true));
    }

    /** Trips the breakers of a random line. If {@code mayReclose}, nine of ten such lines return. */
    void tripLine(boolean mayReclose) {
        List<ModelDefinition.Branch> lines = model.getDefinition().lines();
        int node = model.getNodes()
                .requireIndex(lines.get(random.nextInt(lines.size())).nodes().getFirst());
        if (!grid.isLive(node)) {
            return;
        }
        List<Integer> breakers = grid.findProtectingBreakers(node);
        breakers.forEach(this::tripBreaker);
        if (mayReclose && random.nextInt(10) > 0) {
            events.scheduleEvent(random.nextInt(5) == 0 ? 15_000 : 1_000, () -> {
                for (int breaker : breakers) {
                    if (grid.findAccident(breaker, true) == null) {
                        moveDevice(breaker, true);
                    }
                }
            });
        }
    }

    /** Moves {@code device}, and runs {@code completionListener} once its station has reported that. */
    void executeCommand(int device, boolean isClosed, Runnable completionListener) {
        boolean isSlow = !model.getSwitchKind(device).isLoadBreaking();
        travelingDevices.set(device, isSlow);
        reportPoint(device);
        Runnable completion = () -> {
            travelingDevices.clear(device);
            moveDevice(device, isClosed);
            completionListener.run();
        };
        events.scheduleEvent(isSlow ? 4_000 + random.nextInt(6_000) : 200, () -> {
            int station = model.getPointStation(device);
            if (isSilent(station)) {
                completionsByStation
                        .computeIfAbsent(station, unused -> new ArrayList<>())
                        .add(completion);
            } else {
                completion.run();
            }
        });
    }

    private void replaceSilentStation(IntList scattered) {
        int station = random.nextInt(model.getStations().size());
        if (!isSilent(station)) {
            setSilent(scattered.set(random.nextInt(scattered.size()), station), false);
            setSilent(station, true);
        }
    }

    private void tripBreaker(int breaker) {
        trippedBreakers.add(breaker);
        moveDevice(breaker, false);
        if (!isSilent(model.getPointStation(breaker))) {
            writer.writeTrip(breaker);
            startRecloseWindow(breaker);
        }
    }

    private void startRecloseWindow(int breaker) {
        if (model.getSwitch(breaker).autoRecloseMs() != null) {
            writer.writeRecloseWindow(breaker, true);
            events.scheduleEvent(RECLOSE_WINDOW_MS, () -> writer.writeRecloseWindow(breaker, false));
        }
    }

    private void moveDevice(int device, boolean isClosed) {
        IntList changedNodes = new IntArrayList();
        grid.setClosed(device, isClosed, changedNodes::add);
        reportPoint(device);
        changedNodes.forEach(node -> model.getShuntPoints(node).forEach(this::reportPoint));
    }

    private void setSilent(int station, boolean isSilent) {
        silentStations.set(station, isSilent);
        model.getStationPoints(station).forEach(this::reportPoint);
        if (!isSilent && completionsByStation.containsKey(station)) {
            completionsByStation.remove(station).forEach(Runnable::run);
        }
    }

    private void reportPoint(int point) {
        Reading reading = computeReading(point);
        if (model.hasFollowingSources()
                && model.getNode2(point) != IdIndex.ABSENT
                && (reading == Reading.OPEN) != (writer.getState().getReading(point) == Reading.OPEN)) {
            int count = movementCounts.addTo(point, 1) + 1;
            writer.writeRecentMovement(point, true);
            events.scheduleEvent(RecentMovements.DURATION_MS, () -> {
                if (movementCounts.get(point) == count) {
                    writer.writeRecentMovement(point, false);
                }
            });
        }
        writer.writeReading(point, reading);
    }

    private Reading computeReading(int point) {
        if (isSilent(model.getPointStation(point))) {
            return Reading.STALE;
        } else if (badDevices.get(point)) {
            return Reading.BAD_QUALITY;
        } else if (travelingDevices.get(point)) {
            return Reading.INTERMEDIATE;
        } else if (model.isSwitch(point)) {
            return grid.isClosed(point) ? Reading.CLOSED : Reading.OPEN;
        }
        return grid.isLive(model.getNode1(point)) ? Reading.LIVE : Reading.DEAD;
    }
}
