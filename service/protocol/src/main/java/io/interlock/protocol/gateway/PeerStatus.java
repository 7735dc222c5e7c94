package io.interlock.protocol.gateway;

import io.interlock.core.api.telemetry.StreamBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of a connection between two gateways send it periodically.
 *
 * @param activeStations the first of the {@link ConnectionState#stations} of each single active connection on which the sender
 *     receives data. It is empty unless the sender has a leader, and can therefore carry commands
 * @param contradictions the uncommitted records of that kind, without their indexes; null if the sender has no outstations
 */
public record PeerStatus(
        List<String> activeStations, @Nullable StreamBatch contradictions) {}
