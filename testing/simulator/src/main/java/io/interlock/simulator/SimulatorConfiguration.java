package io.interlock.simulator;

import io.interlock.core.InvalidInputException;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.GatewayAddress;
import io.interlock.transport.Addresses;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of one simulator process. Exactly one process of a field has a {@code grid}; any process may
 * host {@code stations}. Relative paths are resolved against the directory of the file.
 *
 * @param gridAddress the {@code host:port} at which the grid process listens and to which station processes connect
 * @param recordFile a JSON Lines file of this process, to which it appends true changes, probe echoes and commands
 */
public record SimulatorConfiguration(
        Path tlsDirectory,
        String gridAddress,
        @Nullable Grid grid,
        List<HostedStation> stations,
        @Nullable Path recordFile) {

    public SimulatorConfiguration {
        if (grid == null && stations.isEmpty()) {
            throw new InvalidInputException("a simulator configuration needs grid, stations or both");
        }
        Addresses.parse(gridAddress);
        Set<String> stationIds = new HashSet<>();
        for (HostedStation station : stations) {
            if (!stationIds.add(station.id())) {
                throw new InvalidInputException("station \"" + station.id() + "\" is listed twice");
            }
            station.gateways().forEach(gateway -> Addresses.parse(gateway.address()));
        }
    }

    /**
     * The physical model of the whole grid, and the control API.
     *
     * @param stateFile stores the device positions across restarts
     * @param controlAddress {@code host:port}; plain HTTP on loopback, otherwise HTTPS as the simulator's identity
     * @param updateRate the initial total of updates per second, over all stations
     */
    public record Grid(
            Path modelFile,
            Path stateFile,
            String controlAddress,
            String controlToken,
            int updateRate,
            boolean manualField) {
        public Grid {
            Addresses.parse(controlAddress);
            if (controlToken.isBlank()) {
                throw new InvalidInputException("controlToken must not be blank");
            }
        }
    }

    /**
     * A station that runs in this process.
     *
     * @param iec104 makes the station listen for its gateways with IEC 60870-5-104, instead of dialing them
     * @param dnp3 makes it listen with DNP3
     */
    public record HostedStation(
            String id,
            List<GatewayAddress> gateways,
            @Nullable Iec104 iec104,
            @Nullable Dnp3 dnp3) {
        public HostedStation {
            if (iec104 != null && dnp3 != null) {
                throw new InvalidInputException(
                        "station \"" + id + "\" has both iec104 and dnp3, expected at most one");
            }
        }

        public HostedStation(String id, List<GatewayAddress> gateways, @Nullable Iec104 iec104) {
            this(id, gateways, iec104, null);
        }
    }

    /** The {@code host:port} of a DNP3 station, the CSV file with its indexes, and its deviations. */
    public record Dnp3(String listenAddress, Path pointListFile, Set<OutstationBehavior> behaviors) {}

    /** The {@code host:port} of an IEC 104 station, the CSV file with its addresses, and its deviations. */
    public record Iec104(String listenAddress, Path pointListFile, Set<OutstationBehavior> behaviors) {}
}
