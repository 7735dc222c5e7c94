package io.interlock.workload.operator;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.generator.physics.Outages;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.generator.storm.Storm;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.Procedure.Step;
import io.interlock.workload.operator.TrafficSettings.Kind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The kinds of {@link TrafficSettings} that send commands or change the field. Its public methods are thread-safe. */
public final class HardTraffic {
    /** Relative to the operators' command rate, and in addition to it. */
    private static final double RECLOSING_FRACTION = 1.0 / 3;

    private static final int MASS_SILENCE_PERCENT = 50;

    private final OperatorContext context;
    private final SimulatorClient simulator;
    private final Predicate<String> isSilentInStorm;
    private final List<String> massSilenceStations;
    private final Reclosings reclosings;
    private final Bursts bursts;
    private final TrafficSettings settings;

    /** Plans from the present state of the field, so any storm must have been applied. */
    HardTraffic(
            OperatorContext context,
            TrafficSettings settings,
            SimulatorClient simulator,
            ModelDefinition model,
            Predicate<String> isSilentInStorm) {
        this.context = context;
        this.settings = settings;
        this.simulator = simulator;
        this.isSilentInStorm = isSilentInStorm;
        if (settings.hasBursts() && context.settings().operatorCount() > Bursts.ACCOUNT_INDEX) {
            throw new InvalidInputException(
                    "bursts use the account %s, so the number of operators must be at most %d, but is %d"
                            .formatted(
                                    Bursts.ACCOUNT,
                                    Bursts.ACCOUNT_INDEX,
                                    context.settings().operatorCount()));
        }
        if (settings.hasKind(Kind.HOT_STATIONS)) {
            context.planner().selectHotStations();
        }
        massSilenceStations = settings.hasKind(Kind.MASS_SILENCE)
                ? Storm.generate(model, MASS_SILENCE_PERCENT, context.settings().seed())
                        .getSilentStations()
                : List.of();
        List<Step> closings = settings.hasKind(Kind.RECLOSING) || settings.hasKind(Kind.MIXED_BURST)
                ? findClosings(model, Set.copyOf(simulator.getTrueState().closedDevices()))
                : List.of();
        reclosings = new Reclosings(context, closings, context.settings().commandRate() * RECLOSING_FRACTION);
        bursts = new Bursts(
                context,
                settings,
                settings.hasKind(Kind.LOAD_SHEDDING) ? findFeederBreakers(model) : List.of(),
                closings);
    }

    /** Starts the traffic that lasts for the whole run. */
    public void start() {
        if (settings.hasKind(Kind.RECLOSING)) {
            context.scheduler().scheduleAfter(0, reclosings::scheduleRequests);
        }
    }

    public void startBurst() {
        context.scheduler().scheduleAfter(0, bursts::scheduleBurst);
    }

    /** The operators are not told, and keep working at these stations. Those that the storm has silenced stay silent. */
    public void setMassSilence(boolean silent) {
        RequestScheduler scheduler = context.scheduler();
        scheduler.scheduleAfter(
                0,
                () -> massSilenceStations.stream()
                        .filter(isSilentInStorm.negate())
                        .forEach(station -> scheduler.runAfter(
                                simulator.updateStationAsync(station, new StationUpdate(silent, null)), unused -> {})));
    }

    private static List<Step> findClosings(ModelDefinition model, Set<String> closedDevices) {
        return model.switches().stream()
                .filter(device -> device.kind().isLoadBreaking()
                        && device.normalPosition() == Position.CLOSED
                        && !closedDevices.contains(device.id()))
                .map(device -> new Step(device, Action.CLOSE))
                .toList();
    }

    /** Returns, in random order, the breakers that protect one load alone in the normal state. */
    private List<Switch> findFeederBreakers(ModelDefinition model) {
        List<Switch> switches = model.switches();
        PhysicalGrid physics =
                new PhysicalGrid(model, device -> switches.get(device).normalPosition() == Position.CLOSED);
        List<Switch> breakers = model.loads().stream()
                .map(load -> physics.findProtectingBreakers(physics.getNodeIndex(load.node())))
                .filter(devices -> devices.size() <= 2)
                .flatMap(List::stream)
                .distinct()
                .map(switches::get)
                .toList();
        if (breakers.isEmpty()) {
            throw new InvalidInputException("load shedding needs a load with a feeder breaker, and the model has none");
        }
        return Outages.pickSample(breakers, Long.MAX_VALUE, context.random());
    }
}
