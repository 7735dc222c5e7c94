package io.interlock.protocol.gateway;

import java.util.List;

/**
 * Both ends of a connection between two gateways send it periodically.
 *
 * @param activeStations the first of the {@link ConnectionState#stations} of each single active connection on which the sender
 *     receives data. It is empty unless the sender has a leader, and can therefore carry commands
 */
public record PeerStatus(List<String> activeStations) {}
