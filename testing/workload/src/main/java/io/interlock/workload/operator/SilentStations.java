package io.interlock.workload.operator;

import io.interlock.generator.storm.Storm;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.workload.SimulatorClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Silences the stations of a storm at different times. From then on single stations return, and deliver their backlog.
 * One of the silent area soon falls silent again; a scattered one is replaced by a station with a command under way.
 */
final class SilentStations {
    private static final int ONSET_PERIOD_MS = 15_000;
    private static final double MEAN_SILENT_SECONDS = 120;
    private static final int AREA_RETURN_DURATION_MS = 2000;

    private final OperatorContext context;
    private final SimulatorClient simulator;
    private final FieldView view;
    private final Set<String> silentArea;
    private final List<String> silentStations;

    /** Scattered stations that return as soon as another one can replace them. */
    private final SequencedSet<String> returningStations = new LinkedHashSet<>();

    SilentStations(OperatorContext context, SimulatorClient simulator, FieldView view, Storm storm) {
        this.context = context;
        this.simulator = simulator;
        this.view = view;
        silentArea = Set.copyOf(storm.silentArea());
        silentStations = new ArrayList<>(storm.getSilentStations());
    }

    void scheduleOutages() {
        RequestScheduler scheduler = context.scheduler();
        for (String station : silentStations) {
            scheduler.scheduleAfter(context.random().nextInt(ONSET_PERIOD_MS), () -> setSilent(station, true));
        }
        if (!silentStations.isEmpty()
                && silentStations.size() < view.getModel().stations().size()) {
            scheduler.scheduleAfter(
                    ONSET_PERIOD_MS,
                    () -> context.scheduleArrivals(
                            silentStations.size() / MEAN_SILENT_SECONDS, timeNs -> reconnectRandomStation()));
        }
    }

    /** Called when a command for {@code station} has been dispatched. */
    void recordDispatch(String station) {
        if (!returningStations.isEmpty() && !view.isSilent(station) && !silentArea.contains(station)) {
            String returningStation = returningStations.removeFirst();
            silentStations.set(silentStations.indexOf(returningStation), station);
            setSilent(station, true);
            setSilent(returningStation, false);
        }
    }

    private void reconnectRandomStation() {
        String station = context.drawElement(silentStations);
        if (silentArea.contains(station)) {
            setSilent(station, false);
            context.scheduler().scheduleAfter(AREA_RETURN_DURATION_MS, () -> setSilent(station, true));
        } else {
            returningStations.add(station);
        }
    }

    private void setSilent(String station, boolean silent) {
        view.setSilent(station, silent);
        context.scheduler()
                .runAfter(simulator.updateStationAsync(station, new StationUpdate(silent, null)), unused -> {});
    }
}
