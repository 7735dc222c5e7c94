package io.interlock.gateway.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.AlarmCode;
import java.util.List;

/** Reports the points of the common addresses that {@link StationWatermark} excludes, because their station stays fresh. */
public final class CommonAddressAlarm {
    private static final long ALARM_DELAY_NS = SECONDS.toNanos(5);
    private static final String MESSAGE =
            "The common address of these points does not answer its polls in time, so they are unknown.";

    private final String station;
    private final GatewayAlarms alarms;
    private List<String> reportedPoints = List.of();
    private boolean hasExcludedPoints;
    private long exclusionStartNs;

    public CommonAddressAlarm(String station, GatewayAlarms alarms) {
        this.station = station;
        this.alarms = alarms;
    }

    /** An alarm that operators have cleared returns only if {@code excludedPoints} changes. */
    public void updateCondition(List<String> excludedPoints, long nowNs) {
        if (!hasExcludedPoints) {
            exclusionStartNs = nowNs;
        }
        hasExcludedPoints = !excludedPoints.isEmpty();
        List<String> points = nowNs - exclusionStartNs >= ALARM_DELAY_NS ? excludedPoints : List.of();
        if (!points.equals(reportedPoints)) {
            reportedPoints = points;
            alarms.setCondition(AlarmCode.COMMON_ADDRESS_LOST, station, points, MESSAGE, () -> {});
        }
    }
}
