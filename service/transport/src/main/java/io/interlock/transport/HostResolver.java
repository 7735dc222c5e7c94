package io.interlock.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Resolves the names of peers, so that a slow or failed lookup delays only its own peer, and only until its address has been
 * known once. Lookups block, so each name that is being looked up has a thread. Thread-safe.
 */
final class HostResolver {
    /** How long a dial waits for a lookup before it uses the last known address. */
    private static final long REFRESH_TIMEOUT_MS = 100;

    private static final Executor LOOKUP_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private final UnaryOperator<InetSocketAddress> blockingLookup;
    private final Map<String, InetAddress> lastAddresses = new ConcurrentHashMap<>();

    /** By host, completes when its running lookup ends or, if the host has a last address, times out. */
    private final Map<String, CompletableFuture<Boolean>> pendingLookups = new HashMap<>();

    /** {@code blockingLookup} returns an unresolved address if it fails. */
    HostResolver(UnaryOperator<InetSocketAddress> blockingLookup) {
        this.blockingLookup = blockingLookup;
    }

    /** The result is unresolved if no lookup of the host has ever succeeded. */
    CompletableFuture<InetSocketAddress> resolveAddress(InetSocketAddress address) {
        String host = address.getHostString();
        Optional<InetAddress> literal = Addresses.parseIpLiteral(host);
        if (literal.isPresent()) {
            return CompletableFuture.completedFuture(new InetSocketAddress(literal.get(), address.getPort()));
        }
        return joinLookup(address).thenApply(ignored -> {
            InetAddress lastAddress = lastAddresses.get(host);
            return lastAddress == null ? address : new InetSocketAddress(lastAddress, address.getPort());
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // completeOnTimeout returns the same future.
    private synchronized CompletableFuture<Boolean> joinLookup(InetSocketAddress address) {
        return pendingLookups.computeIfAbsent(address.getHostString(), host -> {
            CompletableFuture<Boolean> lookup = new CompletableFuture<>();
            if (lastAddresses.containsKey(host)) {
                lookup.completeOnTimeout(false, REFRESH_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            }
            LOOKUP_EXECUTOR.execute(() -> runLookup(address, lookup));
            return lookup;
        });
    }

    private void runLookup(InetSocketAddress address, CompletableFuture<Boolean> lookup) {
        InetSocketAddress result = blockingLookup.apply(address);
        synchronized (this) {
            if (!result.isUnresolved()) {
                lastAddresses.put(address.getHostString(), result.getAddress());
            }
            pendingLookups.remove(address.getHostString());
        }
        lookup.complete(true);
    }
}
