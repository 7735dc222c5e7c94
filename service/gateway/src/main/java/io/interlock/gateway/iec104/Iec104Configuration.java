package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.transport.Addresses;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The IEC 60870-5-104 stations that a gateway dials.
 *
 * @param pointList the CSV file with the addresses of their points
 * @param link the window sizes and timeouts of the stations without their own; those of the standard if null
 */
public record Iec104Configuration(
        Path pointList,
        List<Iec104Station> stations,
        @Nullable LinkParameters link,
        @Nullable Proxy proxy) {
    public Iec104Configuration {
        Set<String> stationIds = new HashSet<>();
        for (Iec104Station station : stations) {
            if (!stationIds.add(station.station())) {
                throw new InvalidInputException("station '" + station.station() + "' is listed twice");
            }
        }
    }

    /**
     * The settings that all SCADA proxies of the gateway share.
     *
     * @param user the account that requests permits for the SCADA
     * @param allowedClients the IP addresses from which the SCADA may connect
     */
    public record Proxy(String user, List<String> allowedClients, boolean plaintext) {
        public Proxy {
            if (user.isBlank() || allowedClients.isEmpty()) {
                throw new InvalidInputException("proxy needs a user and at least one address in allowedClients");
            }
            allowedClients.forEach(Proxy::parseClient);
        }

        public boolean isClientAllowed(InetAddress address) {
            return allowedClients.stream().map(Proxy::parseClient).anyMatch(address::equals);
        }

        private static InetAddress parseClient(String client) {
            return Addresses.parseIpLiteral(client)
                    .orElseThrow(() ->
                            new InvalidInputException("allowedClients has '" + client + "', expected an IP address"));
        }
    }

    /**
     * Reads the point list, and groups the stations by the socket that their addresses name.
     *
     * @param addressResolver see {@link io.interlock.transport.Network#resolveAddresses}
     * @throws InvalidInputException if the point list is invalid, or stations on one address conflict
     */
    public List<Outstation> loadOutstations(Function<List<String>, Map<String, String>> addressResolver) {
        PointList points = PointListCsv.readFile(pointList);
        Map<String, List<ConfiguredStation>> stationsByAddress = new LinkedHashMap<>();
        Map<String, String> sockets = addressResolver.apply(
                stations.stream().map(Iec104Station::address).toList());
        for (Iec104Station station : stations) {
            stationsByAddress
                    .computeIfAbsent(requireNonNull(sockets.get(station.address())), address -> new ArrayList<>())
                    .add(new ConfiguredStation(
                            station, points.getStation(station.station()).points()));
        }
        LinkParameters sharedLink = requireNonNullElse(link, LinkParameters.DEFAULT);
        return stationsByAddress.values().stream()
                .map(members -> new Outstation(members, sharedLink))
                .toList();
    }
}
