package io.interlock.workload.bench;

import io.interlock.core.InvalidInputException;
import io.interlock.core.Ranges;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.operator.RestorationSettings;
import io.interlock.workload.operator.WorkloadSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one run. {@code field} and {@code scenarios} are applied before the warm-up, and remain applied.
 *
 * @param restoration null for routine switching
 * @param leaderKillSeconds the time from the start of the measurement at which the leader is killed, or null
 * @param usesScadaProxy whether the operators select and execute through the SCADA proxies
 */
public record BenchSettings(
        WorkloadSettings workload,
        Settings field,
        List<Scenario> scenarios,
        @Nullable RestorationSettings restoration,
        int warmUpSeconds,
        int durationSeconds,
        @Nullable Integer leaderKillSeconds,
        boolean usesScadaProxy) {
    public static final int STORM_UPDATE_RATE = 150_000;

    public BenchSettings {
        if (warmUpSeconds < 0 || durationSeconds < 1) {
            throw new InvalidInputException(
                    "the warm-up (%d s) must not be negative, and the duration (%d s) must be positive"
                            .formatted(warmUpSeconds, durationSeconds));
        }
        Ranges.checkNumber("the time of the leader kill", leaderKillSeconds, 0, durationSeconds - 1);
    }
}
