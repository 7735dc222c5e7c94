package io.interlock.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}, which {@code interlock up} writes for clients.
 *
 * @param caCertificate path of the PEM certificate to trust, if the URLs are HTTPS
 * @param caCertificatePem the content of that file, for clients on other machines
 * @param stationCertificates the TLS files of each external station that uses TLS
 * @param logOnlyVoter the member that is none of {@code replicas}, because it serves only health checks and metrics
 * @param dnp3Stations the stations whose proxies use DNP3, and not IEC 104
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        List<Replica> replicas,
        List<Gateway> gateways,
        String simulatorUrl,
        String simulatorToken,
        Map<String, User> users,
        @Nullable String caCertificate,
        @Nullable String caCertificatePem,
        List<String> shadowStations,
        Map<String, StationCertificate> stationCertificates,
        @Nullable Replica logOnlyVoter,
        @Nullable List<String> dnp3Stations) {
    public static final String FILE_NAME = "cluster.json";

    /** The account of the SCADA proxies. */
    public static final String PROXY_USER = "scada";

    public boolean usesDnp3(String station) {
        return dnp3Stations != null && dnp3Stations.contains(station);
    }

    /** A replica process and the base URL of its HTTP API. */
    public record Replica(String id, String url, long pid) {}

    /** A gateway process, and the {@code host:port} of its SCADA proxy for each station that has one. */
    public record Gateway(String id, long pid, Map<String, String> proxyAddresses) {}

    /** The PEM files with which a station authenticates itself and the gateways. */
    public record StationCertificate(Path certificate, Path privateKey, Path caCertificate) {}

    /** The credentials of a user. */
    public record User(String token) {}

    public List<String> getReplicaUrls() {
        return replicas.stream().map(Replica::url).toList();
    }

    /** Returns the proxy addresses of each station that has any. */
    public Map<String, List<String>> listProxyAddresses() {
        Map<String, List<String>> addressesByStation = new LinkedHashMap<>();
        gateways.forEach(gateway -> gateway.proxyAddresses()
                .forEach((station, address) -> addressesByStation
                        .computeIfAbsent(station, key -> new ArrayList<>())
                        .add(address)));
        return addressesByStation;
    }

    public String getToken(String userId) {
        User user = users.get(userId);
        if (user == null) {
            throw new InvalidInputException(FILE_NAME + " has no user \"" + userId + "\"");
        }
        return user.token();
    }
}
