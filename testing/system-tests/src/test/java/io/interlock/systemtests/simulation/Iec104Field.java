package io.interlock.systemtests.simulation;

import io.interlock.core.model.ModelDefinition;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.dnp3.Dnp3Station;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.simulator.dnp3.Dnp3Behaviors;
import io.interlock.simulator.dnp3.Dnp3StationDriver;
import io.interlock.simulator.iec104.Iec104StationDriver;
import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.ProtocolDriver;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Network;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The stations of a {@link SimulatedCluster} that use IEC 104 or DNP3, with their behaviors and point list.
 */
record Iec104Field(
        Map<String, Set<OutstationBehavior>> behaviorsByStation,
        Path pointListFile,
        Map<String, ?> settings,
        boolean usesDnp3) {
    static final Iec104Field NONE = new Iec104Field(Map.of(), Path.of(""), Map.of(), false);

    static Iec104Field create(Map<String, Set<OutstationBehavior>> behaviorsByStation, Path pointListFile) {
        return create(SimulatedCluster.MODEL, behaviorsByStation, pointListFile);
    }

    static Iec104Field create(
            ModelDefinition model, Map<String, Set<OutstationBehavior>> behaviorsByStation, Path pointListFile) {
        PointList pointList = PointListGenerator.generatePointList(model);
        pointList.stations().keySet().retainAll(behaviorsByStation.keySet());
        pointList.stations().values().forEach(PointListGenerator::addOverflowPoint);
        pointList
                .stations()
                .replaceAll((id, station) -> OutstationBehavior.adaptAddresses(station, behaviorsByStation.get(id)));
        FileAccess.writeAtomically(pointListFile, PointListCsv.formatTable(pointList));
        return new Iec104Field(
                new TreeMap<>(behaviorsByStation), pointListFile, Map.of("requireVerified", false), false);
    }

    static Iec104Field createDnp3(Map<String, Set<OutstationBehavior>> behaviorsByStation, Path pointListFile) {
        return createDnp3(SimulatedCluster.MODEL, behaviorsByStation, pointListFile);
    }

    static Iec104Field createDnp3(
            ModelDefinition model, Map<String, Set<OutstationBehavior>> behaviorsByStation, Path pointListFile) {
        Dnp3PointList pointList = Dnp3PointList.generate(model);
        pointList.stations().keySet().retainAll(behaviorsByStation.keySet());
        pointList.stations().replaceAll((id, points) -> Dnp3Behaviors.adaptPoints(points, behaviorsByStation.get(id)));
        FileAccess.writeAtomically(pointListFile, pointList.formatTable());
        return new Iec104Field(
                new TreeMap<>(behaviorsByStation), pointListFile, Map.of("requireVerified", false), true);
    }

    /** As {@link #createMixed}. Successive seeds also take turns with the types of event queue. */
    static Iec104Field createMixedDnp3(long seed, Path directory) {
        Map<String, Set<OutstationBehavior>> behaviors =
                Map.of("A", Dnp3Behaviors.mixBehaviors((int) (2 * seed)), "B", Dnp3Behaviors.mixBehaviors((int)
                        (2 * seed + 1)));
        List<OutstationBehavior> queues = List.of(
                OutstationBehavior.EXCLUSIVE_QUEUE,
                OutstationBehavior.SHARED_QUEUE,
                OutstationBehavior.QUEUE_PER_CONNECTION,
                OutstationBehavior.SINGLE_SOCKET);
        behaviors.get("A").add(queues.get(Math.floorMod(seed + seed / queues.size(), queues.size())));
        return createDnp3(behaviors, directory.resolve(seed + ".csv"));
    }

    /** Gives A and B the behaviors that {@code seed} selects, and leaves C on the station link. */
    static Iec104Field createMixed(long seed, Path directory, OutstationBehavior... commonBehaviors) {
        Map<String, Set<OutstationBehavior>> behaviors =
                Map.of("A", BehaviorSelection.mixBehaviors((int) (2 * seed)), "B", BehaviorSelection.mixBehaviors((int)
                        (2 * seed + 1)));
        behaviors.values().forEach(set -> set.addAll(List.of(commonBehaviors)));
        return create(behaviors, directory.resolve(seed + ".csv"));
    }

    Iec104Field withSettings(Map<String, ?> newSettings) {
        return new Iec104Field(behaviorsByStation, pointListFile, newSettings, usesDnp3);
    }

    boolean hasOwners() {
        return !behaviorsByStation.isEmpty();
    }

    boolean hidesTravel(String stationId) {
        return behaviorsByStation.getOrDefault(stationId, Set.of()).contains(OutstationBehavior.HIDDEN_TRAVEL);
    }

    /** Returns null if no station uses IEC 104. */
    Iec104Configuration createConfiguration() {
        List<Iec104Station> stations = new ArrayList<>();
        behaviorsByStation.forEach((id, behaviors) -> stations.add(Iec104Station.of(id, id + ":2404")
                .withSettings(OutstationBehavior.getGatewaySettings(behaviors))
                .withSettings(settings)));
        return stations.isEmpty() || usesDnp3 ? null : new Iec104Configuration(pointListFile, stations, null, null);
    }

    /** Returns null if no station uses DNP3. */
    Dnp3Configuration createDnp3Configuration() {
        return usesDnp3
                ? new Dnp3Configuration(
                        pointListFile,
                        behaviorsByStation.entrySet().stream()
                                .map(entry -> Dnp3Station.of(entry.getKey(), entry.getKey() + ":20000")
                                        .withSettings(Dnp3Behaviors.getGatewaySettings(entry.getValue()))
                                        .withSettings(settings))
                                .toList(),
                        null)
                : null;
    }

    ProtocolDriver createDriver(Station station, Network network, InstantSource wallClock) {
        String id = station.getId();
        if (usesDnp3) {
            return new Dnp3StationDriver(
                    station,
                    network,
                    id + ":20000",
                    Dnp3PointList.readFile(pointListFile).getStation(id),
                    behaviorsByStation.get(id),
                    wallClock);
        }
        return new Iec104StationDriver(
                station,
                network,
                id + ":2404",
                PointListCsv.readFile(pointListFile).getStation(id),
                behaviorsByStation.get(id),
                wallClock);
    }
}
