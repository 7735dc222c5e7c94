package io.interlock.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.client.ClusterFile;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.pointlist.ModelPoint;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.transport.Addresses;
import io.interlock.transport.Identity;
import io.interlock.transport.PortAllocator;
import io.interlock.transport.TlsFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Configures the gateways to dial the simulated and the external stations of each protocol, and records the result. */
final class DialedStationWiring {
    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final ModelDefinition model;
    private final Map<String, Map<String, String>> proxyAddressesByGateway = new HashMap<>();
    private final Map<String, ClusterFile.StationCertificate> stationCertificates = new LinkedHashMap<>();
    private final List<String> shadowStations = new ArrayList<>();
    private final List<String> dnp3Stations = new ArrayList<>();

    DialedStationWiring(DeploymentDirectory directory, Deployment deployment, ModelDefinition model) {
        this.directory = directory;
        this.deployment = deployment;
        this.model = model;
    }

    /**
     * Returns {@code stations} less the external ones of {@code protocol}. The first ones that have points and no other protocol listen on
     * {@code ports}.
     */
    List<HostedStation> convertStations(
            DialedProtocol protocol,
            List<HostedStation> stations,
            String hostName,
            List<Integer> ports,
            DialedStationOptions options) {
        BehaviorSelection behaviors = options.behaviors().getOrDefault(protocol, BehaviorSelection.NONE);
        DialedProtocol.StationSimulator simulator = protocol.createSimulator(model, behaviors);
        Map<String, List<ModelPoint>> modelPoints = ModelPoint.listByStation(model);
        Set<String> externalStations = options.getExternalStations();
        Iterator<Integer> remainingPorts = ports.iterator();
        Map<String, List<ObjectNode>> stationsByGateway = new HashMap<>();
        List<HostedStation> converted = new ArrayList<>();
        List<String> simulatedIds = new ArrayList<>();
        List<String> rows = new ArrayList<>();
        Map<JsonNode, HostedStation> firstStationByAddress = new HashMap<>();
        ExternalStations external = options.external().get(protocol);
        for (HostedStation station : stations) {
            ObjectNode settings = external == null ? null : external.findStation(station.id());
            boolean isFree =
                    station.iec104() == null && station.dnp3() == null && !externalStations.contains(station.id());
            if (settings != null) {
                recordCertificate(station.id(), settings);
            } else if (isFree
                    && remainingPorts.hasNext()
                    && !requireNonNull(modelPoints.get(station.id())).isEmpty()) {
                String address = hostName + ":" + remainingPorts.next();
                DialedProtocol.SimulatedStation simulated =
                        simulator.simulateStation(station, converted.size(), address);
                converted.add(simulated.hosted());
                simulatedIds.add(station.id());
                rows.addAll(simulated.rows());
                settings = Json.getMapper()
                        .<ObjectNode>valueToTree(simulated.settings())
                        .put("station", station.id())
                        .put("address", address)
                        .put("requireVerified", false);
            } else {
                converted.add(station);
                continue;
            }
            completeSettings(station.id(), settings, options);
            if (protocol == DialedProtocol.DNP3) {
                dnp3Stations.add(station.id());
            }
            // Stations on one address share a connection, and so need the same gateways.
            for (var gateway : firstStationByAddress
                    .computeIfAbsent(settings.path("address"), address -> station)
                    .gateways()) {
                stationsByGateway
                        .computeIfAbsent(gateway.id(), id -> new ArrayList<>())
                        .add(settings.deepCopy());
            }
        }
        behaviors.checkStations(simulatedIds);
        if (external != null) {
            external.rowsByStation().values().forEach(rows::addAll);
        }
        writePointList(protocol, rows);
        for (Host gateway : deployment.gateways()) {
            updateGateway(protocol, gateway, stationsByGateway.getOrDefault(gateway.id(), List.of()), options);
        }
        return converted;
    }

    Map<String, String> getProxyAddresses(String gatewayId) {
        return proxyAddressesByGateway.getOrDefault(gatewayId, Map.of());
    }

    Map<String, ClusterFile.StationCertificate> getStationCertificates() {
        return stationCertificates;
    }

    /** Returns null if there are none. */
    @Nullable
    List<String> findDnp3Stations() {
        return dnp3Stations.isEmpty() ? null : dnp3Stations;
    }

    List<String> getShadowStations() {
        return shadowStations;
    }

    private void recordCertificate(String stationId, ObjectNode settings) {
        if (!settings.path("plaintext").asBoolean()) {
            TlsFiles files = TlsFiles.locate(
                    directory
                            .getFieldDirectory()
                            .resolve(ClusterInitializer.TLS_DIRECTORY)
                            .toAbsolutePath(),
                    new Identity(Identity.Role.STATION, stationId));
            stationCertificates.put(
                    stationId,
                    new ClusterFile.StationCertificate(files.certificate(), files.privateKey(), files.caCertificate()));
        }
    }

    private void completeSettings(String stationId, ObjectNode settings, DialedStationOptions options) {

        if (options.isShadow() && options.stationFilter().test(stationId)) {
            settings.put("shadow", true);
        }
        if (settings.path("shadow").asBoolean()) {
            shadowStations.add(stationId);
        }
    }

    private void writePointList(DialedProtocol protocol, List<String> rows) {
        if (!rows.isEmpty()) {
            byte[] table = (new String(protocol.formatHeader(), UTF_8) + String.join("", rows)).getBytes(UTF_8);
            FileAccess.writeAtomically(directory.getFieldDirectory().resolve(protocol.getPointListFile()), table);
            for (Host gateway : deployment.gateways()) {
                FileAccess.writeAtomically(
                        directory.getGatewayFile(gateway).resolveSibling(protocol.getPointListFile()), table);
            }
        }
    }

    private void updateGateway(
            DialedProtocol protocol, Host gateway, List<ObjectNode> stations, DialedStationOptions options) {
        ClusterInitializer.editConfiguration(directory.getGatewayFile(gateway), configuration -> {
            JsonNode previousStations = configuration.path(protocol.getName()).path("stations");
            configuration.remove(protocol.getName());
            if (!stations.isEmpty()) {
                ObjectNode section = configuration.putObject(protocol.getName());
                ExternalStations external = options.external().get(protocol);
                if (external != null) {
                    section.setAll(external.content());
                }
                section.put("pointList", protocol.getPointListFile().toString())
                        .putArray("stations")
                        .addAll(stations);
                addProxies(gateway, section, previousStations, options);
            }
        });
    }

    private void addProxies(Host gateway, ObjectNode section, JsonNode previousStations, DialedStationOptions options) {
        PortAllocator ports = options.proxyPorts();
        if (ports == null) {
            return;
        }

        Map<String, String> addresses =
                proxyAddressesByGateway.computeIfAbsent(gateway.id(), id -> new LinkedHashMap<>());
        for (JsonNode station : section.path("stations")) {
            String stationId = station.path("station").asText();
            if (options.stationFilter().test(stationId)) {
                String address = gateway.formatAddress(reserveProxyPort(stationId, previousStations, ports));
                ((ObjectNode) station).put("proxyAddress", address);
                addresses.put(stationId, address);
                section.putObject("proxy")
                        .put("user", ClusterFile.PROXY_USER)
                        .put("plaintext", true)
                        .putArray("allowedClients")
                        .add(gateway.hostName());
            }
        }
    }

    /** Prefers the port of the previous run, which the SCADA still dials. */
    private static int reserveProxyPort(String stationId, JsonNode previousStations, PortAllocator ports) {
        for (JsonNode station : previousStations) {
            if (station.path("station").asText().equals(stationId) && station.hasNonNull("proxyAddress")) {
                int port =
                        Addresses.parse(station.path("proxyAddress").asText()).getPort();
                if (ports.tryReservePorts(port, 1)) {
                    return port;
                }
            }
        }
        return ports.allocatePorts(1);
    }
}
