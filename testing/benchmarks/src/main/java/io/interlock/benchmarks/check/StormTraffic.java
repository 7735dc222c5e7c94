package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.storm.Storm;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The commands of a restoration, on the state of a {@link Storm}. Permits accumulate up to a limit, and the oldest is
 * then dispatched. Stations fall silent while permits are outstanding, and a command in a silent station never ends.
 */
final class StormTraffic {
    /** 30 s at 60 requests a second. */
    private static final int WINDOW_REQUEST_COUNT = 1_800;

    private final GridModel model;
    private final TopologyState state;

    /** The true positions, from which the sensors follow. */
    private final TopologyState field;

    private final Random random;
    private final SkewedDevices devices;
    private final int[] trippedBreakers;
    private final int permitLimit;
    private final Deque<String> stationsToSilence;
    private final Deque<OutstandingCommand> issued = new ArrayDeque<>();
    private final Deque<OutstandingCommand> dispatched = new ArrayDeque<>();
    private final Deque<OutstandingCommand> inDoubt = new ArrayDeque<>();
    private long version;

    /** Decides a request: a new command, or the dispatch of {@code permitId}. */
    interface Check {
        Verdict decideRequest(Command command, @Nullable String permitId);
    }

    StormTraffic(GridModel model, int silentPercent, int permitLimit, int holdCount, long seed) {
        this.model = model;
        this.permitLimit = permitLimit;
        random = new Random(seed);
        devices = new SkewedDevices(model, random);
        Storm storm = Storm.generate(model.getDefinition(), silentPercent, seed);
        IdIndex points = model.getPoints();
        field = Grids.createNormalState(model);
        storm.getChangedPositions()
                .forEach((device, position) -> field.setReading(
                        points.requireIndex(device), position == Position.CLOSED ? Reading.CLOSED : Reading.OPEN));
        Grids.updateSensors(field);
        state = field.copy();
        storm.badQualityDevices().forEach(device -> setReading(points.requireIndex(device), Reading.BAD_QUALITY));
        storm.holdNodes().stream()
                .limit(holdCount)
                .forEach(node -> state.setHolds(
                        model.getNodeSection(model.getNodes().requireIndex(node)),
                        List.of(new Hold(node, List.of("crew"), "repair"))));
        trippedBreakers =
                storm.trippedBreakers().stream().mapToInt(points::requireIndex).toArray();
        stationsToSilence = new ArrayDeque<>(storm.getSilentStations());
    }

    TopologyState getState() {
        return state;
    }

    long getVersion() {
        return version;
    }

    int getPermitCount() {
        return issued.size() + dispatched.size();
    }

    /** Silences the next station, if one is left. */
    void silenceStation() {
        String station = stationsToSilence.poll();
        if (station != null) {
            model.getStationPoints(model.getStations().requireIndex(station))
                    .forEach(point -> setReading(point, Reading.STALE));
        }
    }

    void runRequest(Check check) {
        version++;
        while (!inDoubt.isEmpty() && inDoubt.getFirst().windowEndMs() < version) {
            putPermit(inDoubt.getFirst().permitId(), inDoubt.removeFirst().command(), Phase.OVERDUE);
        }
        if (dispatched.size() > permitLimit / 4) {
            completeCommand(dispatched.removeFirst());
        }
        OutstandingCommand permit = getPermitCount() >= permitLimit ? issued.poll() : null;
        Command command = permit == null ? drawCommand() : permit.command();
        Verdict verdict = check.decideRequest(command, permit == null ? null : permit.permitId());
        if (!verdict.reasons().isEmpty()) {
            if (permit != null) {
                removePermit(permit);
            }
            return;
        }
        for (Verdict.Preemption preemption : verdict.preemptions()) {
            issued.stream()
                    .filter(other -> other.permitId().equals(preemption.permitId()))
                    .findFirst()
                    .ifPresent(this::removePermit);
        }
        if (permit == null) {
            issued.add(putPermit("P" + version, command, Phase.ISSUED));
        } else {
            dispatched.add(putPermit(permit.permitId(), command, Phase.DISPATCHED));
            if (!model.getSwitchKind(command.device()).isLoadBreaking()) {
                setReading(command.device(), Reading.INTERMEDIATE);
            }
        }
    }

    /** Four in ten commands reclose a tripped breaker, two open a load-breaking device, and four move any switch. */
    private Command drawCommand() {
        int kind = random.nextInt(10);
        for (int attempt = 0; ; attempt++) {
            boolean isReclosing = kind < 4 && attempt < 100;
            int device = isReclosing ? trippedBreakers[random.nextInt(trippedBreakers.length)] : devices.drawDevice();
            Reading reading = state.getReading(device);
            boolean isSuitable = (kind == 4 || kind == 5)
                    ? model.getSwitchKind(device).isLoadBreaking() && reading != Reading.OPEN
                    : reading == Reading.OPEN || (reading == Reading.CLOSED && !isReclosing);
            if (isSuitable && state.getOutstanding(device).isEmpty()) {
                return isReclosing
                        ? new Command(
                                device, Action.CLOSE, model.getSwitch(device).synchroCheck() && random.nextBoolean())
                        : Grids.createToggle(state, device);
            }
        }
    }

    private void completeCommand(OutstandingCommand permit) {
        int device = permit.command().device();
        if (state.getReading(device) == Reading.STALE) {
            inDoubt.add(permit);
            return;
        }
        moveSwitch(device, permit.command().isClose() ? Reading.CLOSED : Reading.OPEN);
        removePermit(permit);
    }

    /** Moves {@code device} in the field, and reports it and the voltages that follow. */
    void moveSwitch(int device, Reading position) {
        field.setReading(device, position);
        setReading(device, position);
        if (model.getSwitchKind(device).isLoadBreaking() && model.getPoints().size() > model.getSwitchCount()) {
            Grids.updateSensors(field);
            IntStream.range(model.getSwitchCount(), model.getPoints().size())
                    .filter(sensor -> !state.getReading(sensor).isUnknown()
                            && state.getReading(sensor) != field.getReading(sensor))
                    .forEach(sensor -> setReading(sensor, field.getReading(sensor)));
        }
    }

    private OutstandingCommand putPermit(String permitId, Command command, Phase phase) {
        OutstandingCommand permit =
                new OutstandingCommand(permitId, "operator", command, phase, version, version + WINDOW_REQUEST_COUNT);
        state.putOutstanding(permit);
        return permit;
    }

    private void removePermit(OutstandingCommand permit) {
        issued.remove(permit);
        state.removeOutstanding(permit.command().device(), permit.permitId());
    }

    private void setReading(int point, Reading reading) {
        state.changeReading(point, reading, version + 1);
    }
}
