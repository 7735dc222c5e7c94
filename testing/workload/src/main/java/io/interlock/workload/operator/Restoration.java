package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.model.Position;
import io.interlock.generator.storm.Storm;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.workload.Batches;
import io.interlock.workload.ClusterHttpClient;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.List;

/** The restoration scenario. It uses only those calls of the service and the simulator that version 1.0.0 has too. */
final class Restoration {
    /** The share of the command rate that is emergency openings. */
    private static final double EMERGENCY_FRACTION = 0.1;

    private static final int MIN_CHATTER_PERIOD_MS = 50;
    private static final int MAX_CHATTER_PERIOD_MS = 2000;

    private final OperatorContext context;
    private final RestorationBehavior behavior;
    private final ProtectionTrips trips;
    private final SilentStations silentStations;
    private final EmergencyOpenings emergencyOpenings;
    private final Crews crews;
    private final FieldView view;

    /** Applies the storm's damage and tags, and blocks until that is done. {@code view} is the state before it. */
    Restoration(OperatorContext context, RestorationSettings settings, SimulatorClient simulator, FieldView view) {
        this.context = context;
        this.view = view;
        Storm storm = Storm.generate(
                view.getModel(), settings.silentPercent(), context.settings().seed());
        behavior = new RestorationBehavior(context, settings.permitCount(), view);
        trips = new ProtectionTrips(context, simulator, view, storm);
        silentStations = new SilentStations(context, simulator, view, storm);
        emergencyOpenings = new EmergencyOpenings(context, view);
        crews = new Crews(context, settings, storm);

        // A damaged line would otherwise supply the blackout, and each trip in it would search for a distant source.
        storm.isolatingDevices().forEach(device -> view.setClosed(device, false));
        storm.getChangedPositions().forEach((device, position) -> view.setClosed(device, position == Position.CLOSED));
        storm.trippedBreakers().forEach(view::recordOutage);
        damageField(storm, simulator);
        crews.addInitialTags();
    }

    void scheduleWork() {
        int commandRate = context.settings().commandRate();
        new Operators(context, behavior).scheduleCommands(commandRate * (1 - EMERGENCY_FRACTION));
        emergencyOpenings.scheduleOpenings(commandRate * EMERGENCY_FRACTION);
        behavior.startFillerPermits();
        trips.scheduleTrips();
        crews.scheduleRenewals();
        silentStations.scheduleOutages();
    }

    boolean isSilent(String station) {
        return view.isSilent(station);
    }

    void recordExchange(TimedExchange exchange) {
        if (exchange.purpose() == Purpose.DISPATCH
                && exchange.reply() instanceof Decision decision
                && decision.outcome() == Outcome.DISPATCHED) {
            silentStations.recordDispatch(decision.station());
        }
    }

    private void damageField(Storm storm, SimulatorClient simulator) {
        setPositions(simulator, storm.isolatingDevices(), Indication.OPEN);
        setPositions(simulator, storm.trippedBreakers(), Indication.OPEN);
        setPositions(simulator, storm.closedEarths(), Indication.CLOSED);
        setPositions(simulator, storm.badQualityDevices(), Indication.BAD_QUALITY);
        Batches.runInBatches(storm.chatteringDevices(), device -> {
            int periodMs = context.random().nextInt(MIN_CHATTER_PERIOD_MS, MAX_CHATTER_PERIOD_MS);
            return simulator.updateDeviceAsync(device, new DeviceUpdate(null, null, periodMs));
        });
    }

    private static void setPositions(SimulatorClient simulator, List<String> devices, Indication position) {
        Batches.runInBatches(
                devices,
                ClusterHttpClient.MAX_CONNECTIONS,
                device -> simulator.updateDeviceAsync(device, new DeviceUpdate(position, null, null)));
    }
}
