package io.interlock.workload.bench;

import io.interlock.core.InvalidInputException;
import io.interlock.core.Ranges;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.operator.RestorationSettings;
import io.interlock.workload.operator.TrafficSettings;
import io.interlock.workload.operator.WorkloadSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one run. {@code field} and {@code scenarios} are applied before the warm-up, and remain applied.
 *
 * @param restoration null for routine switching
 * @param durationSeconds the measurement lasts longer if a fault or a model update has not ended
 * @param usesScadaProxy whether the operators select and execute through the SCADA proxies
 */
public record BenchSettings(
        WorkloadSettings workload,
        Settings field,
        List<Scenario> scenarios,
        @Nullable RestorationSettings restoration,
        TrafficSettings traffic,
        int warmUpSeconds,
        int durationSeconds,
        List<LeaderFault> leaderFaults,
        boolean usesScadaProxy) {
    public static final int STORM_UPDATE_RATE = 150_000;

    public BenchSettings {
        if (warmUpSeconds < 0 || durationSeconds < 1) {
            throw new InvalidInputException(
                    "the warm-up (%d s) must not be negative, and the duration (%d s) must be positive"
                            .formatted(warmUpSeconds, durationSeconds));
        }
        leaderFaults.forEach(
                fault -> Ranges.checkRange("the time of a leader fault", fault.second(), 0, durationSeconds - 1));
    }
}
