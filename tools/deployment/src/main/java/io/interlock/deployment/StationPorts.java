package io.interlock.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.Addresses;
import io.interlock.transport.PortAllocator;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives simulated IEC 104 and DNP3 stations the ports of the previous run, because a new address resets their verifications. */
final class StationPorts {
    private StationPorts() {}

    /** Returns {@code count} ports, in the order of those {@code stationIds} that the gateways dialed before. */
    static List<Integer> reservePorts(
            DeploymentDirectory directory, List<String> stationIds, int count, PortAllocator ports) {
        Map<String, Integer> previousPorts = readPreviousPorts(directory);
        List<Integer> preferred = stationIds.stream()
                .map(previousPorts::get)
                .filter(Objects::nonNull)
                .limit(count)
                .toList();
        // An allocation could take the block of a later preferred port.
        Set<Integer> reserved = preferred.stream()
                .filter(port -> ports.tryReservePorts(port, 1))
                .collect(Collectors.toSet());
        return IntStream.range(0, count)
                .mapToObj(index -> index < preferred.size() && reserved.contains(preferred.get(index))
                        ? preferred.get(index)
                        : Integer.valueOf(ports.allocatePorts(1)))
                .toList();
    }

    private static Map<String, Integer> readPreviousPorts(DeploymentDirectory directory) {
        Map<String, Integer> portsByStation = new HashMap<>();
        if (Files.exists(directory.getDeploymentFile())) {
            for (Deployment.Host gateway : directory.readDeployment().gateways()) {
                JsonNode configuration = Json.read(directory.getGatewayFile(gateway), JsonNode.class);
                for (JsonNode station : Stream.of(DialedProtocol.values())
                        .flatMap(protocol -> configuration
                                .path(protocol.getName())
                                .path("stations")
                                .valueStream())
                        .toList()) {
                    portsByStation.put(
                            station.path("station").asText(),
                            Addresses.parse(station.path("address").asText()).getPort());
                }
            }
        }
        return portsByStation;
    }
}
