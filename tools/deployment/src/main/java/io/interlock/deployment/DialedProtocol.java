package io.interlock.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.core.model.ModelDefinition;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.dnp3.pointlist.Dnp3PointListCsv;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.protocol.codec.Json;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.dnp3.Dnp3Behaviors;
import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.NettyNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** A protocol in which the gateways dial stations, with what a deployment must know about it. */
public enum DialedProtocol {
    IEC104("points.csv") {
        @Override
        byte[] formatHeader() {
            return PointListCsv.formatHeader(true).getBytes(UTF_8);
        }

        @Override
        List<? extends DialedOutstation> loadOutstations(Path file, Map<String, ?> impliedSettings) {
            var read = Json.read(file, Iec104Configuration.class);
            return new Iec104Configuration(
                            read.pointList(),
                            read.stations().stream()
                                    .map(station -> station.withSettings(impliedSettings))
                                    .toList(),
                            read.link(),
                            read.proxy())
                    .loadOutstations(NettyNetwork.createPlain()::resolveAddresses);
        }

        @Override
        StationSimulator createSimulator(ModelDefinition model, BehaviorSelection selection) {
            PointList pointList = PointListGenerator.generatePointList(model);
            return (station, stationIndex, address) -> {
                Set<OutstationBehavior> behaviors = selection.getBehaviors(station.id(), stationIndex);
                StationAddresses addresses = pointList.getStation(station.id());
                PointListGenerator.addOverflowPoint(addresses);
                return new SimulatedStation(
                        new HostedStation(
                                station.id(),
                                station.gateways(),
                                new SimulatorConfiguration.Iec104(address, getPointListFile(), behaviors),
                                null),
                        OutstationBehavior.getGatewaySettings(behaviors),
                        OutstationBehavior.adaptAddresses(addresses, behaviors).points().stream()
                                .map(point -> PointListCsv.formatRow(station.id(), point))
                                .toList());
            };
        }
    },

    DNP3("dnp3-points.csv") {
        @Override
        byte[] formatHeader() {
            return Dnp3PointListCsv.formatHeader(true).getBytes(UTF_8);
        }

        @Override
        List<? extends DialedOutstation> loadOutstations(Path file, Map<String, ?> impliedSettings) {
            var read = Json.read(file, Dnp3Configuration.class);
            return new Dnp3Configuration(
                            read.pointList(),
                            read.stations().stream()
                                    .map(station -> station.withSettings(impliedSettings))
                                    .toList(),
                            read.proxy())
                    .loadOutstations(NettyNetwork.createPlain()::resolveAddresses);
        }

        @Override
        StationSimulator createSimulator(ModelDefinition model, BehaviorSelection selection) {
            Dnp3PointList pointList = Dnp3PointList.generate(model);
            return (station, stationIndex, address) -> {
                Set<OutstationBehavior> behaviors =
                        selection.getBehaviors(station.id(), Dnp3Behaviors.mixBehaviors(stationIndex));
                return new SimulatedStation(
                        new HostedStation(
                                station.id(),
                                station.gateways(),
                                null,
                                new SimulatorConfiguration.Dnp3(address, getPointListFile(), behaviors)),
                        Dnp3Behaviors.getGatewaySettings(behaviors),
                        Dnp3Behaviors.adaptPoints(pointList.getStation(station.id()), behaviors).stream()
                                .map(point -> Dnp3PointListCsv.formatRow(station.id(), point))
                                .toList());
            };
        }
    };

    private final String pointListName;

    /** A station as the simulator hosts it, with its settings in a gateway and the lines of its point list. */
    record SimulatedStation(HostedStation hosted, Map<String, Object> settings, List<String> rows) {}

    /** Makes a station of the model, which has points, listen at {@code address}. */
    interface StationSimulator {
        SimulatedStation simulateStation(HostedStation station, int stationIndex, String address);
    }

    DialedProtocol(String pointListName) {
        this.pointListName = pointListName;
    }

    /** Returns the name of its object in a gateway's configuration, which also starts its command-line options. */
    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    Path getPointListFile() {
        return Path.of(pointListName);
    }

    abstract byte[] formatHeader();

    /** Reads and validates {@code file}, a gateway's object for this protocol, and its point list. */
    abstract List<? extends DialedOutstation> loadOutstations(Path file, Map<String, ?> impliedSettings);

    abstract StationSimulator createSimulator(ModelDefinition model, BehaviorSelection selection);
}
