package io.interlock.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Finds a host name that would bind a port to loopback by accident. Debian maps a host's own name to 127.0.1.1. */
public final class ListenAddressCheck {
    private ListenAddressCheck() {}

    /**
     * Describes the first of {@code listenAddresses}, by setting, whose name resolves to loopback although one of
     * {@code peerAddresses} is on another host. Blocks for the name lookups.
     */
    public static Optional<String> findLoopbackName(
            Map<String, String> listenAddresses, Collection<String> peerAddresses) {
        return findLoopbackName(listenAddresses, peerAddresses, Addresses::resolve);
    }

    static Optional<String> findLoopbackName(
            Map<String, String> listenAddresses,
            Collection<String> peerAddresses,
            UnaryOperator<InetSocketAddress> lookup) {
        for (Map.Entry<String, String> setting : new TreeMap<>(listenAddresses).entrySet()) {
            InetSocketAddress address = Addresses.parse(setting.getValue());
            InetAddress bound = Addresses.isLoopbackLiteral(address.getHostString())
                    ? null
                    : lookup.apply(address).getAddress();
            if (bound != null
                    && bound.isLoopbackAddress()
                    && peerAddresses.stream()
                            .map(peer -> lookup.apply(Addresses.parse(peer)).getAddress())
                            .anyMatch(peer -> peer != null && !peer.isLoopbackAddress())) {
                return Optional.of(
                        "%s \"%s\" resolves to the loopback address %s, which other hosts cannot reach. Correct /etc/hosts, or set an IP address"
                                .formatted(setting.getKey(), setting.getValue(), bound.getHostAddress()));
            }
        }
        return Optional.empty();
    }
}
