package io.interlock.deployment;

import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.GatewayConfiguration.Iec104Station;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Switches simulated stations to IEC 60870-5-104, and configures their gateways to dial them. */
record Iec104Wiring(DeploymentDirectory directory, Deployment deployment, ModelDefinition model) {
    private static final Path POINT_LIST_FILE = Path.of("points.csv");

    /** Returns {@code stations}, of which the first ones that have points listen on {@code ports}. */
    List<HostedStation> convertStations(List<HostedStation> stations, String hostName, List<Integer> ports) {
        PointList pointList = PointListGenerator.generatePointList(model);
        Iterator<Integer> remainingPorts = ports.iterator();
        Map<String, List<Iec104Station>> stationsByGateway = new HashMap<>();
        List<HostedStation> converted = new ArrayList<>();
        for (HostedStation station : stations) {
            if (remainingPorts.hasNext() && pointList.stations().containsKey(station.id())) {
                String address = hostName + ":" + remainingPorts.next();
                converted.add(new HostedStation(
                        station.id(), station.gateways(), new SimulatorConfiguration.Iec104(address, POINT_LIST_FILE)));
                station.gateways()
                        .forEach(gateway -> stationsByGateway
                                .computeIfAbsent(gateway.id(), id -> new ArrayList<>())
                                .add(Iec104Station.of(station.id(), address)));
            } else {
                pointList.stations().remove(station.id());
                converted.add(station);
            }
        }
        if (!pointList.stations().isEmpty()) {
            pointList.stations().values().forEach(PointListGenerator::addOverflowPoint);
            byte[] table = PointListCsv.formatTable(pointList);
            FileAccess.writeAtomically(directory.getFieldDirectory().resolve(POINT_LIST_FILE), table);
            deployment
                    .gateways()
                    .forEach(gateway -> FileAccess.writeAtomically(
                            directory.getGatewayFile(gateway).resolveSibling(POINT_LIST_FILE), table));
        }
        deployment
                .gateways()
                .forEach(gateway -> updateGateway(gateway, stationsByGateway.getOrDefault(gateway.id(), List.of())));
        return converted;
    }

    private void updateGateway(Host gateway, List<Iec104Station> stations) {
        Path file = directory.getGatewayFile(gateway);
        GatewayConfiguration stored = Json.read(file, GatewayConfiguration.class);
        Json.write(
                file,
                new GatewayConfiguration(
                        stored.id(),
                        ClusterInitializer.TLS_DIRECTORY,
                        stored.stationAddress(),
                        stored.replicas(),
                        stored.metricsAddress(),
                        stations.isEmpty() ? null : new GatewayConfiguration.Iec104(POINT_LIST_FILE, stations, null),
                        stored.tuning()));
    }
}
