package io.interlock.benchmarks.trace;

import io.interlock.benchmarks.check.Circuit;
import io.interlock.benchmarks.check.Grids;
import io.interlock.benchmarks.check.SkewedDevices;
import io.interlock.benchmarks.trace.HardCase.Focus;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** The operators of a generated trace. They dispatch what the current evaluator permits. */
final class TraceOperators {
    private static final int MAX_DRAW_COUNT = 200;
    private static final int MAX_CIRCUIT_BREAKER_COUNT = 6;
    private static final int HOT_STATION_COUNT = 5;
    private static final long PERMIT_LIFETIME_MS = 30_000;
    private static final long OPERATING_WINDOW_MS = 32_000;

    private final HardCase hardCase;
    private final TraceWriter writer;
    private final TraceField field;
    private final TraceTimeline events;
    private final Random random;
    private final TopologyState state;
    private final GridModel model;
    private final CommandEvaluator evaluator;
    private final SkewedDevices skewedDevices;

    /** Empty if the whole grid is commanded. */
    private final int[] focusDevices;

    private final Map<String, OutstandingCommand> permits = new HashMap<>();

    /** The remaining devices of each job whose previous step is complete. */
    private final Deque<Deque<Integer>> readyJobs = new ArrayDeque<>();

    /** {@code field} must be in the condition of {@code hardCase}. */
    TraceOperators(HardCase hardCase, TraceWriter writer, TraceField field, TraceTimeline events, Random random) {
        this.hardCase = hardCase;
        this.writer = writer;
        this.field = field;
        this.events = events;
        this.random = random;
        state = writer.getState();
        model = state.getModel();
        evaluator = new CommandEvaluator(state, RuleModes.DEFAULTS, point -> 100);
        skewedDevices = new SkewedDevices(model, random);
        focusDevices = streamFocusDevices().toArray();
    }

    /** Of ten commands, one moves any switch, one opens a breaker, three reclose a tripped one, and five are steps of jobs. */
    void sendCommand() {
        if (hardCase.focus == Focus.BLACKOUT_BOUNDARY && random.nextInt(4) == 0) {
            requestUnusedPermit();
            return;
        }
        int kind = hardCase.focus == Focus.TRIPPED_BREAKERS ? 2 : random.nextInt(10);
        boolean recloses =
                kind >= 2 && kind <= 4 && hardCase.focus != Focus.BLACKOUT_BOUNDARY && !field.trippedBreakers.isEmpty();
        Deque<Integer> job = new ArrayDeque<>();
        for (int count = 0; count < MAX_DRAW_COUNT && job.isEmpty(); count++) {
            int device = drawDevice();
            if (recloses && hardCase.focus == Focus.GRID) {
                device = field.trippedBreakers.getInt(random.nextInt(field.trippedBreakers.size()));
            }
            Reading reading = state.getReading(device);
            boolean isAvailable =
                    !reading.isUnknown() && state.getOutstanding(device).isEmpty();
            if (recloses && (hardCase.focus == Focus.GRID || hardCase.focus == Focus.TRIPPED_BREAKERS)) {
                job.addAll(isAvailable && reading == Reading.OPEN ? List.of(device) : List.of());
            } else if (kind >= 2) {
                job = readyJobs.isEmpty() ? createJob(device, isAvailable) : readyJobs.remove();
            } else if (kind == 0
                    ? isAvailable
                    : model.getSwitchKind(device).isLoadBreaking() && reading != Reading.OPEN) {
                job.add(device);
            }
        }
        Command toggle = Grids.createToggle(state, job.isEmpty() ? drawDevice() : job.remove());
        boolean synchronizes =
                toggle.isClose() && model.getSwitch(toggle.device()).synchroCheck() && random.nextBoolean();
        requestPermit(new Command(toggle.device(), toggle.action(), synchronizes), job);
    }

    /** Each permit lasts until nine tenths of the tripped breakers have had a request. */
    private void requestUnusedPermit() {
        int device = field.trippedBreakers.getInt(random.nextInt(field.trippedBreakers.size()));
        for (int count = 0; count < MAX_DRAW_COUNT && state.getStatus(device) != 0; count++) {
            device = field.trippedBreakers.getInt(random.nextInt(field.trippedBreakers.size()));
        }
        Command command = new Command(device, Action.CLOSE, false);
        writer.writeRequest(command, null);
        if (applyVerdict(evaluator.checkCommand(command))) {
            String permitId = "P" + events.getVersion();
            putPermit(permitId, command, Phase.ISSUED, events.getVersion());
            double requestsPerSecond =
                    hardCase.commandsPerSecond / 4.0 * model.getStations().size() / HardCase.STATION_COUNT;
            long ageMs = (long) (900 * field.trippedBreakers.size() / requestsPerSecond);
            events.scheduleEvent(Math.min(ageMs, PERMIT_LIFETIME_MS), () -> removePermit(permitId));
        }
    }

    private IntStream streamFocusDevices() {
        return switch (hardCase.focus) {
            case GRID, BLACKOUT_BOUNDARY -> IntStream.empty();
            case TRIPPED_BREAKERS ->
                field.trippedBreakers
                        .intStream()
                        .filter(device -> model.getSwitch(device).synchroCheck());
            case DEAD_AREA ->
                IntStream.range(0, model.getSwitchCount()).filter(device -> !field.isLive(model.getNode1(device)));
            case HOT_STATIONS ->
                IntStream.range(0, model.getStations().size())
                        .filter(station -> !field.isSilent(station))
                        .boxed()
                        .sorted(Comparator.comparingInt(
                                station -> -model.getStationPoints(station).size()))
                        .limit(HOT_STATION_COUNT)
                        .flatMapToInt(station -> model.getStationPoints(station).intStream())
                        .filter(model::isSwitch);
        };
    }

    private int drawDevice() {
        return focusDevices.length == 0
                ? skewedDevices.drawDevice()
                : focusDevices[random.nextInt(focusDevices.length)];
    }

    /** Returns the devices that isolate and earth the circuit at {@code device}, and then restore it; or none. */
    private Deque<Integer> createJob(int device, boolean isAvailable) {
        int node = Math.max(model.getNode1(device), model.getNode2(device));
        Deque<Integer> job = new ArrayDeque<>();
        if (isAvailable && (new Facts(state).getFeatureIndex().getFixedFeatures(node) & Feature.BRANCH) != 0) {
            Circuit circuit = Circuit.findCircuit(state, node);
            List<Integer> steps = new ArrayList<>(circuit.breakers());
            steps.addAll(circuit.disconnectors());
            steps.addAll(circuit.earthingSwitches());
            if (circuit.breakers().size() <= MAX_CIRCUIT_BREAKER_COUNT) {
                job.addAll(steps);
                job.addAll(steps.reversed());
            }
        }
        return job;
    }

    /** In a storm, a quarter of the permits expire unused. */
    private void requestPermit(Command command, Deque<Integer> job) {
        writer.writeRequest(command, null);
        if (!applyVerdict(evaluator.checkCommand(command))) {
            return;
        }
        String permitId = "P" + events.getVersion();
        putPermit(permitId, command, Phase.ISSUED, events.getVersion());
        long delayMs = (long) (hardCase.dispatchDelayMs * Math.exp(0.6 * random.nextGaussian()));
        if (delayMs >= PERMIT_LIFETIME_MS
                || (hardCase.condition == HardCase.Condition.STORM && random.nextInt(4) == 0)) {
            events.scheduleEvent(PERMIT_LIFETIME_MS, () -> removePermit(permitId));
        } else {
            events.scheduleEvent(delayMs, () -> dispatchPermit(permitId, command, job));
        }
    }

    private void dispatchPermit(String permitId, Command command, Deque<Integer> job) {
        if (!permits.containsKey(permitId)) {
            return;
        }
        writer.writeRequest(command, permitId);
        if (!applyVerdict(evaluator.checkCommand(command, permitId))) {
            removePermit(permitId);
            return;
        }
        long checkVersion = events.getVersion();
        putPermit(permitId, command, Phase.DISPATCHED, checkVersion);
        field.executeCommand(command.device(), command.isClose(), () -> {
            removePermit(permitId);
            if (!job.isEmpty()) {
                readyJobs.add(job);
            }
        });
        events.scheduleEvent(OPERATING_WINDOW_MS, () -> {
            if (permits.containsKey(permitId)) {
                putPermit(permitId, command, Phase.OVERDUE, checkVersion);
            }
        });
    }

    /** Returns whether the command is permitted, and then voids the permits that it preempts. */
    private boolean applyVerdict(Verdict verdict) {
        if (verdict.approval() != null) {
            verdict.preemptions().forEach(preemption -> removePermit(preemption.permitId()));
        }
        return verdict.approval() != null;
    }

    private void putPermit(String permitId, Command command, Phase phase, long checkVersion) {
        OutstandingCommand permit = new OutstandingCommand(
                permitId, "operator", command, phase, checkVersion, events.getNowMs() + OPERATING_WINDOW_MS);
        permits.put(permitId, permit);
        writer.writePermit(permit);
    }

    private void removePermit(String permitId) {
        OutstandingCommand permit = permits.remove(permitId);
        if (permit != null) {
            writer.writePermitEnd(permit);
        }
    }
}
