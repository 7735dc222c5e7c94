package io.interlock.deployment;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.deployment.Deployment.Host;
import io.interlock.transport.Addresses;
import io.interlock.transport.PortAllocator;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites the configurations of a loopback cluster, so that every link to a replica passes through a {@link ProxyNetwork}. */
public final class ProxiedLinks {
    /** Clients are at the first site. */
    static final String CLIENT_NAME = "client1";

    private final ProxyNetwork network;
    private final PortAllocator ports;

    /** Where each replica really accepts its peers. Its registered address stays unbound, so no peer bypasses its proxy. */
    private final Map<Host, Integer> peerPortByReplica = new LinkedHashMap<>();

    public ProxiedLinks(ProxyNetwork network, PortAllocator ports, Collection<Host> replicas) {
        this.network = network;
        this.ports = ports;
        replicas.forEach(replica -> peerPortByReplica.put(replica, ports.allocatePorts(1)));
    }

    public void configureReplica(Host replica, ObjectNode configuration) {
        configuration.put(
                "peerListenAddress", replica.hostName() + ":" + Objects.requireNonNull(peerPortByReplica.get(replica)));
        peerPortByReplica.forEach((peer, port) -> configuration
                .withObjectProperty("peers")
                .put(peer.id(), peer.equals(replica) ? replica.getPeerAddress() : addProxy(replica.id(), peer, port)));
    }

    public void configureGateway(Host gateway, @Nullable String logOnlyVoter, ObjectNode configuration) {
        for (Host replica : peerPortByReplica.keySet()) {
            if (replica.id().equals(logOnlyVoter)) {
                continue;
            }
            int port = Addresses.parse(replica.getLinkAddress()).getPort();
            configuration.withObjectProperty("replicas").put(replica.id(), addProxy(gateway.id(), replica, port));
        }
    }

    /** Returns the {@code host:port} at which a client reaches the API of {@code replica}. */
    public String addClientProxy(Host replica) {
        return addProxy(
                CLIENT_NAME, replica, Addresses.parse(replica.getHttpAddress()).getPort());
    }

    private String addProxy(String clientName, Host server, int serverPort) {
        int port = ports.allocatePorts(1);
        network.addProxy(clientName, server.id(), port, serverPort);
        return server.hostName() + ":" + port;
    }
}
