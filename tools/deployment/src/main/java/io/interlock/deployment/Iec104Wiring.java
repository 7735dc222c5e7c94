package io.interlock.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.client.ClusterFile;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.Addresses;
import io.interlock.transport.Identity;
import io.interlock.transport.PortAllocator;
import io.interlock.transport.TlsFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Configures the gateways to dial the simulated and the external IEC 60870-5-104 stations, and records the result. */
final class Iec104Wiring {
    private static final Path POINT_LIST_FILE = Path.of("points.csv");

    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final ModelDefinition model;
    private final Map<String, Map<String, String>> proxyAddressesByGateway = new HashMap<>();
    private final Map<String, ClusterFile.StationCertificate> stationCertificates = new LinkedHashMap<>();
    private final List<String> shadowStations = new ArrayList<>();

    Iec104Wiring(DeploymentDirectory directory, Deployment deployment, ModelDefinition model) {
        this.directory = directory;
        this.deployment = deployment;
        this.model = model;
    }

    /** Returns {@code stations} less the external ones. The first ones that have points listen on {@code ports}. */
    List<HostedStation> convertStations(
            List<HostedStation> stations, String hostName, List<Integer> ports, Iec104Options options) {
        PointList pointList = PointListGenerator.generatePointList(model);
        Iterator<Integer> remainingPorts = ports.iterator();
        Map<String, List<ObjectNode>> stationsByGateway = new HashMap<>();
        List<HostedStation> converted = new ArrayList<>();
        Map<JsonNode, HostedStation> firstStationByAddress = new HashMap<>();
        ExternalStations external = options.external();
        for (HostedStation station : stations) {
            ObjectNode settings = external == null ? null : external.findStation(station.id());
            if (settings != null) {
                pointList.stations().remove(station.id());
                recordCertificate(station.id(), settings);
            } else if (remainingPorts.hasNext() && pointList.stations().containsKey(station.id())) {
                String address = hostName + ":" + remainingPorts.next();
                Set<OutstationBehavior> behaviors = options.behaviors().getBehaviors(station.id(), converted.size());
                StationAddresses addresses = pointList.getStation(station.id());
                PointListGenerator.addOverflowPoint(addresses);
                pointList.stations().put(station.id(), OutstationBehavior.adaptAddresses(addresses, behaviors));
                converted.add(new HostedStation(
                        station.id(),
                        station.gateways(),
                        new SimulatorConfiguration.Iec104(address, POINT_LIST_FILE, behaviors)));
                settings = Json.getMapper()
                        .<ObjectNode>valueToTree(OutstationBehavior.getGatewaySettings(behaviors))
                        .put("station", station.id())
                        .put("address", address)
                        .put("requireVerified", false);
            } else {
                pointList.stations().remove(station.id());
                converted.add(station);
                continue;
            }
            completeSettings(station.id(), settings, options);
            // Stations on one address share a connection, and so need the same gateways.
            for (var gateway : firstStationByAddress
                    .computeIfAbsent(settings.path("address"), address -> station)
                    .gateways()) {
                stationsByGateway
                        .computeIfAbsent(gateway.id(), id -> new ArrayList<>())
                        .add(settings.deepCopy());
            }
        }
        options.behaviors()
                .checkStations(converted.stream()
                        .filter(station -> station.iec104() != null)
                        .map(HostedStation::id)
                        .toList());
        if (external != null) {
            pointList.stations().putAll(external.pointList().stations());
        }
        writePointList(pointList);
        for (Host gateway : deployment.gateways()) {
            updateGateway(gateway, stationsByGateway.getOrDefault(gateway.id(), List.of()), options);
        }
        return converted;
    }

    Map<String, String> getProxyAddresses(String gatewayId) {
        return proxyAddressesByGateway.getOrDefault(gatewayId, Map.of());
    }

    Map<String, ClusterFile.StationCertificate> getStationCertificates() {
        return stationCertificates;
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

    private void completeSettings(String stationId, ObjectNode settings, Iec104Options options) {

        if (options.isShadow() && options.stationFilter().test(stationId)) {
            settings.put("shadow", true);
        }
        if (settings.path("shadow").asBoolean()) {
            shadowStations.add(stationId);
        }
    }

    private void writePointList(PointList pointList) {
        if (!pointList.stations().isEmpty()) {
            byte[] table = PointListCsv.formatTable(pointList);
            FileAccess.writeAtomically(directory.getFieldDirectory().resolve(POINT_LIST_FILE), table);
            for (Host gateway : deployment.gateways()) {
                FileAccess.writeAtomically(directory.getGatewayFile(gateway).resolveSibling(POINT_LIST_FILE), table);
            }
        }
    }

    private void updateGateway(Host gateway, List<ObjectNode> stations, Iec104Options options) {
        ClusterInitializer.editConfiguration(directory.getGatewayFile(gateway), configuration -> {
            JsonNode previousStations = configuration.path("iec104").path("stations");
            configuration.remove("iec104");
            if (!stations.isEmpty()) {
                ObjectNode iec104 = configuration.putObject("iec104");
                if (options.external() != null) {
                    iec104.setAll(options.external().content());
                }
                iec104.put("pointList", POINT_LIST_FILE.toString())
                        .putArray("stations")
                        .addAll(stations);
                addProxies(gateway, iec104, previousStations, options);
            }
        });
    }

    private void addProxies(Host gateway, ObjectNode iec104, JsonNode previousStations, Iec104Options options) {
        PortAllocator ports = options.proxyPorts();
        if (ports == null) {
            return;
        }
        iec104.putObject("proxy")
                .put("user", ClusterFile.PROXY_USER)
                .put("plaintext", true)
                .putArray("allowedClients")
                .add(gateway.hostName());
        Map<String, String> addresses = new LinkedHashMap<>();
        for (JsonNode station : iec104.path("stations")) {
            String stationId = station.path("station").asText();
            if (options.stationFilter().test(stationId)) {
                String address = gateway.formatAddress(reserveProxyPort(stationId, previousStations, ports));
                ((ObjectNode) station).put("proxyAddress", address);
                addresses.put(stationId, address);
            }
        }
        proxyAddressesByGateway.put(gateway.id(), addresses);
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
