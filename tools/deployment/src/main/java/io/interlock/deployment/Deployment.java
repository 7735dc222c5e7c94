package io.interlock.deployment;

import static io.interlock.core.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.InvalidInputException;
import io.interlock.transport.Addresses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts and ports of a cluster: the content of {@code deployment.json}.
 *
 * @param simulator the host of the field simulator, or null for real stations
 * @param leaderTimeoutMs how long followers wait for a silent leader, or null for the default
 * @param logOnlyVoter the id of the one of {@code replicas} that only stores the log and votes, or null
 */
public record Deployment(
        int format,
        List<Host> replicas,
        List<Host> gateways,
        @Nullable Host simulator,
        boolean https,
        @Nullable Integer leaderTimeoutMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String logOnlyVoter) {
    public static final int FORMAT = 1;

    public Deployment {
        if (format != FORMAT) {
            throw new InvalidInputException("format is " + format + ", expected " + FORMAT);
        }
        if (replicas.size() != 3 && replicas.size() != 5) {
            throw new InvalidInputException("a cluster needs 3 or 5 replicas, found " + replicas.size());
        }
        if (logOnlyVoter != null
                && replicas.stream().noneMatch(replica -> replica.id().equals(logOnlyVoter))) {
            throw new InvalidInputException("logOnlyVoter is " + logOnlyVoter + ", which is none of the replicas");
        }
        if (gateways.isEmpty()) {
            throw new InvalidInputException("a cluster needs at least 1 gateway");
        }
        Set<String> addresses = new HashSet<>();
        Stream.concat(Stream.concat(replicas.stream(), gateways.stream()), Stream.ofNullable(simulator))
                .forEach(host -> {
                    for (String address :
                            List.of(host.getHttpAddress(), host.getLinkAddress(), host.getPeerAddress())) {
                        if (!addresses.add(address)) {
                            throw new InvalidInputException(
                                    "%s and another process both use %s; each needs %d consecutive ports"
                                            .formatted(host.id(), address, Host.PORT_COUNT));
                        }
                    }
                });
    }

    /** One process, which uses {@link #PORT_COUNT} consecutive ports from {@code basePort}. */
    public record Host(String id, String hostName, int basePort) {
        public static final int PORT_COUNT = 3;

        public Host {
            checkRange("the port of " + id, basePort, 1, 65_536 - PORT_COUNT);
        }

        /** Returns the address of a replica's API, a gateway's metrics or the simulator's control API. */
        public String getHttpAddress() {
            return formatAddress(basePort);
        }

        /** Returns the address at which a replica accepts gateways, and a gateway or the simulator accepts stations. */
        public String getLinkAddress() {
            return formatAddress(basePort + 1);
        }

        /** Returns the address at which a replica accepts other replicas. */
        public String getPeerAddress() {
            return formatAddress(basePort + 2);
        }

        boolean isLoopback() {
            return Addresses.isLoopbackLiteral(hostName);
        }

        String formatAddress(int port) {
            return (hostName.contains(":") ? "[" + hostName + "]" : hostName) + ":" + port;
        }
    }

    public boolean isLogOnly(Host replica) {
        return replica.id().equals(logOnlyVoter);
    }

    /** Returns the replicas that serve clients and gateways. */
    public List<Host> listFullReplicas() {
        return replicas.stream().filter(replica -> !isLogOnly(replica)).toList();
    }

    public String getUrl(Host replica) {
        return (https ? "https://" : "http://") + replica.getHttpAddress();
    }

    /** Returns the two gateways of a station. All pairs are used, so the load of a failed gateway spreads evenly. */
    public List<Host> getGatewaysOfStation(int stationIndex) {
        int count = gateways.size();
        if (count == 1) {
            return gateways;
        }
        int firstIndex = stationIndex % count;
        int distance = 1 + (stationIndex / count) % (count - 1);
        return List.of(gateways.get(firstIndex), gateways.get((firstIndex + distance) % count));
    }
}
