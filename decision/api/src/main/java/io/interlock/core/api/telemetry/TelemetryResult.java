package io.interlock.core.api.telemetry;

import java.util.List;

/**
 * The leader's feedback on a {@link TelemetryBatch}.
 *
 * @param snapshotRequests the stations whose snapshot the gateway should send
 * @param problems a description of each kind of dropped input, for the operational log
 * @param unloggedDevices the switches of which the gateway has reported a movement that the log does not have yet
 */
public record TelemetryResult(List<String> snapshotRequests, List<String> problems, List<String> unloggedDevices) {}
