package io.interlock.faultharness.injection;

import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Timing;
import io.interlock.faultharness.workload.Targets;
import io.interlock.faultharness.workload.WorkloadContext;
import java.util.List;

/** Faults of a third of the stations that the workload uses most, and overload. Each method returns what it hit. */
record FieldFaults(FaultContext context) {
    private static final long IMPAIRMENT_MS = 5_000;
    private static final long OVERLOAD_MS = 30_000;
    private static final int OVERLOAD_FACTOR = 5;

    /** The stations deliver their backlog afterwards. */
    String delayStations(boolean isSilent) {
        List<String> stations = pickStations();
        long delayMs = isSilent ? IMPAIRMENT_MS : context.pickElement(List.of(2_200, 3_000));
        WorkloadContext.runConcurrently(
                stations,
                station -> getField().runWithLag(station, isSilent ? FieldControl.SILENCE_LAG_MS : delayMs, () -> {
                    long startNs = System.nanoTime();
                    Timing.sleepMs(IMPAIRMENT_MS);
                    context.shared()
                            .recorder()
                            .addObservation(new RecordedObservation.TelemetryDelay(
                                    station, startNs, System.nanoTime(), delayMs));
                }));
        return stations + " by " + delayMs + " ms";
    }

    String restartStations() {
        List<String> stations = pickStations();
        long downtimeMs = context.pickElement(List.of(0, 300, 2_500));
        WorkloadContext.runConcurrently(stations, station -> getField().restartStation(station, downtimeMs));
        Timing.sleepMs(downtimeMs);
        return stations + " after " + downtimeMs + " ms";
    }

    String dropLinks() {
        List<String> stations = pickStations();
        stations.forEach(getField()::dropLinks);
        return stations.toString();
    }

    String overloadCluster() {
        int updateRate = getField().getSetting("updateRate");
        getField().putSetting("updateRate", OVERLOAD_FACTOR * updateRate);
        context.workload().setLoadFactor(OVERLOAD_FACTOR);
        long startCount = getField().getSentUpdateCount();
        Timing.sleepMs(OVERLOAD_MS);
        long sentCount = getField().getSentUpdateCount() - startCount;
        context.workload().setLoadFactor(1);
        getField().putSetting("updateRate", updateRate);
        return "with " + sentCount * 1_000 / OVERLOAD_MS + " updates/s sent";
    }

    private List<String> pickStations() {
        List<String> stations = context.shared().targets().getContendedStations();
        return Targets.pickElements(stations, Math.ceilDiv(stations.size(), 3), context.random());
    }

    private FieldControl getField() {
        return context.shared().field();
    }
}
