package io.interlock.gateway.relay;

import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.metrics.ProxyMetrics;
import java.util.random.RandomGenerator;

/**
 * What a gateway's proxies of one protocol share. All components are thread-safe.
 *
 * @param protocolName the name of the protocol's object in the gateway's configuration
 */
public record ProxyEnvironment(
        String protocolName,
        ProxySettings settings,
        ProxyClient client,
        BacklogClient backlogs,
        ProxyMetrics metrics,
        RandomGenerator random) {}
