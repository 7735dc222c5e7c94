package io.interlock.workload.operator;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.generator.physics.Outages;
import io.interlock.generator.storm.Storm;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.workload.SimulatorClient;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults that continue during a restoration: line trips with auto-reclose, and stations that collapse again. */
final class ProtectionTrips {
    private static final double LINE_TRIPS_PER_LINE_AND_SECOND = 1.0 / 700;
    private static final double COLLAPSES_PER_STATION_AND_SECOND = 1.0 / 50;

    /** Stations collapse at a tenth of their rate until this share of their tripped breakers is closed again. */
    private static final double RESTORED_BREAKER_FRACTION = 0.5;

    private static final double EARLY_COLLAPSE_PROBABILITY = 0.1;
    private static final double DELAYED_RECLOSE_PROBABILITY = 0.2;
    private static final double PERMANENT_FAULT_PROBABILITY = 0.1;
    private static final int MIN_DEAD_TIME_MS = 300;
    private static final int MAX_FAST_DEAD_TIME_MS = 1000;
    private static final int MAX_DELAYED_DEAD_TIME_MS = 15_000;
    private static final int FAULT_CLEARING_TIME_MS = 100;
    private static final int MAX_DRAW_COUNT = 20;

    private final OperatorContext context;
    private final SimulatorClient simulator;
    private final FieldView view;
    private final RandomGenerator random;

    /** Without any {@code autoRecloseMs} in the model, every breaker of a line recloses. */
    private final boolean hasAutoRecloseSettings;

    /** The most exposed line first. */
    private final List<Branch> lines;

    /** For each station, the breakers that the storm opened. */
    private final List<List<String>> stormBreakersOfStations;

    ProtectionTrips(OperatorContext context, SimulatorClient simulator, FieldView view, Storm storm) {
        this.context = context;
        this.simulator = simulator;
        this.view = view;
        random = context.random().split();
        hasAutoRecloseSettings = view.getModel().switches().stream().anyMatch(device -> device.autoRecloseMs() != null);
        lines = Outages.pickSample(view.getModel().lines(), Long.MAX_VALUE, random);
        stormBreakersOfStations = List.copyOf(storm.trippedBreakers().stream()
                .collect(
                        Collectors.groupingBy(breaker -> view.getDevice(breaker).station()))
                .values());
    }

    void scheduleTrips() {
        if (!lines.isEmpty()) {
            context.scheduleArrivals(lines.size() * LINE_TRIPS_PER_LINE_AND_SECOND, timeNs -> tripRandomLine());
        }
        if (!stormBreakersOfStations.isEmpty()) {
            context.scheduleArrivals(
                    stormBreakersOfStations.size() * COLLAPSES_PER_STATION_AND_SECOND,
                    timeNs -> collapseRandomStation());
        }
    }

    private void tripRandomLine() {
        Stream.generate(() -> WorkPlanner.drawByRank(lines, random))
                .limit(MAX_DRAW_COUNT)
                .filter(line -> view.isLive(line.nodes().getFirst()))
                .findFirst()
                .ifPresent(this::tripAndRecloseLine);
    }

    private void tripAndRecloseLine(Branch line) {
        boolean isDelayed = random.nextDouble() < DELAYED_RECLOSE_PROBABILITY;
        int deadTimeMs = random.nextInt(MIN_DEAD_TIME_MS, isDelayed ? MAX_DELAYED_DEAD_TIME_MS : MAX_FAST_DEAD_TIME_MS);
        context.scheduler().runAfter(simulator.tripLineAsync(line.id()), breakers -> {
            breakers.forEach(breaker -> view.setClosed(breaker, false));
            context.scheduler().scheduleAfter(deadTimeMs, () -> recloseLine(line, breakers, deadTimeMs));
        });
    }

    private void recloseLine(Branch line, List<String> breakers, int deadTimeMs) {
        for (String breaker : breakers) {
            Integer autoRecloseMs = view.getDevice(breaker).autoRecloseMs();
            if (!hasAutoRecloseSettings || (autoRecloseMs != null && deadTimeMs <= autoRecloseMs)) {
                moveBreaker(breaker, Indication.CLOSED, () -> view.setClosed(breaker, true));
            } else {
                view.recordOutage(breaker);
            }
        }
        if (random.nextDouble() < PERMANENT_FAULT_PROBABILITY) {
            context.scheduler().scheduleAfter(FAULT_CLEARING_TIME_MS, () -> lockOutLine(line));
        }
    }

    private void lockOutLine(Branch line) {
        context.scheduler()
                .runAfter(simulator.tripLineAsync(line.id()), breakers -> breakers.forEach(view::recordOutage));
    }

    /** Keeps the blackout from ending, so that a run of any length measures a restoration. */
    private void collapseRandomStation() {
        List<String> breakers = context.drawElement(stormBreakersOfStations);
        List<String> closedBreakers = breakers.stream().filter(view::isClosed).toList();
        if (closedBreakers.size() >= RESTORED_BREAKER_FRACTION * breakers.size()
                || random.nextDouble() < EARLY_COLLAPSE_PROBABILITY) {
            closedBreakers.forEach(breaker -> moveBreaker(breaker, Indication.OPEN, () -> view.recordOutage(breaker)));
        }
    }

    private void moveBreaker(String breaker, Indication position, Runnable callback) {
        context.scheduler()
                .runAfter(
                        simulator.updateDeviceAsync(breaker, new DeviceUpdate(position, null, null)),
                        unused -> callback.run());
    }
}
