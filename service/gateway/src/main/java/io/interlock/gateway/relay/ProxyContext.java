package io.interlock.gateway.relay;

import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.metrics.ProxyMetrics;
import io.interlock.transport.EventLoop;
import java.util.function.Supplier;

/** What the sessions of one {@link ProxyServer} share, whatever their protocol. */
public record ProxyContext(
        EventLoop loop,
        ProxyClient client,
        ProxyClient.Account account,
        ActivationAgent activation,
        ProxyMetrics metrics,
        Supplier<String> requestIdGenerator) {}
