package io.interlock.workload.bench;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.operator.WorkloadSettings;
import java.util.List;

/** The parameters of one run. {@code field} and {@code scenarios} are applied before the warm-up, and remain applied. */
public record BenchSettings(
        WorkloadSettings workload, Settings field, List<Scenario> scenarios, int warmUpSeconds, int durationSeconds) {
    public static final int STORM_UPDATE_RATE = 150_000;

    public BenchSettings {
        if (warmUpSeconds < 0 || durationSeconds < 1) {
            throw new InvalidInputException(
                    "the warm-up (%d s) must not be negative, and the duration (%d s) must be positive"
                            .formatted(warmUpSeconds, durationSeconds));
        }
    }
}
