package io.interlock.iec104.pointlist;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.pointlist.ListedPoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The IEC 104 addresses of the model's switches and sensors, by station id. */
public record PointList(SequencedMap<String, StationAddresses> stations) {
    /** The address of an object that does not exist. */
    public static final int NO_ADDRESS = 0;

    /** The addresses of one station. */
    public record StationAddresses(String station, List<PointAddress> points) {}

    /**
     * The addresses of one point.
     *
     * @param address the monitored object; for {@link PointType#SINGLE_PAIR}, the closed contact
     * @param openAddress the open contact of a {@link PointType#SINGLE_PAIR}
     * @param kvPerUnit the factor from a measured value to kV; 0 unless the point is a sensor
     * @param synchronizeAddress the command that closes under supervision of the synchro-check relay
     */
    public record PointAddress(
            String point,
            PointType type,
            int commonAddress,
            int address,
            int openAddress,
            double kvPerUnit,
            CommandType commandType,
            int commandAddress,
            int synchronizeAddress,
            CommandOptions options,
            double mwPerUnit)
            implements ListedPoint {
        public PointAddress(
                String point,
                PointType type,
                int commonAddress,
                int address,
                int openAddress,
                double kvPerUnit,
                CommandType commandType,
                int commandAddress,
                int synchronizeAddress,
                CommandOptions options) {
            this(
                    point,
                    type,
                    commonAddress,
                    address,
                    openAddress,
                    kvPerUnit,
                    commandType,
                    commandAddress,
                    synchronizeAddress,
                    options,
                    0);
        }

        public PointAddress(
                String point,
                PointType type,
                int commonAddress,
                int address,
                int openAddress,
                double kvPerUnit,
                CommandType commandType,
                int commandAddress,
                int synchronizeAddress) {
            this(
                    point,
                    type,
                    commonAddress,
                    address,
                    openAddress,
                    kvPerUnit,
                    commandType,
                    commandAddress,
                    synchronizeAddress,
                    CommandOptions.DEFAULT);
        }

        public static PointAddress createPower(
                String point, PointType type, int commonAddress, int address, double mwPerUnit) {
            return new PointAddress(
                    point,
                    type,
                    commonAddress,
                    address,
                    NO_ADDRESS,
                    0,
                    CommandType.DOUBLE,
                    NO_ADDRESS,
                    NO_ADDRESS,
                    CommandOptions.DEFAULT,
                    mwPerUnit);
        }

        /** Returns a point with one monitored object and no command. */
        public static PointAddress createMonitored(
                String point, PointType type, int commonAddress, int address, double kvPerUnit) {
            return new PointAddress(
                    point,
                    type,
                    commonAddress,
                    address,
                    NO_ADDRESS,
                    kvPerUnit,
                    CommandType.DOUBLE,
                    NO_ADDRESS,
                    NO_ADDRESS);
        }

        @Override
        public boolean hasCommandAddress() {
            return commandAddress != NO_ADDRESS;
        }

        @Override
        public boolean hasSynchronizeAddress() {
            return synchronizeAddress != NO_ADDRESS;
        }

        @Override
        public @Nullable String findUninvertedCommandType() {
            return type == PointType.DOUBLE_INVERTED && commandType == CommandType.DOUBLE
                    ? commandType.getName()
                    : null;
        }

        public List<Integer> listMonitoredAddresses() {
            return listPresentAddresses(address, openAddress);
        }

        public List<Integer> listCommandAddresses() {
            return listPresentAddresses(commandAddress, synchronizeAddress);
        }

        private static List<Integer> listPresentAddresses(Integer... addresses) {
            return Stream.of(addresses).filter(address -> address != NO_ADDRESS).toList();
        }
    }

    /** Throws {@link InvalidInputException} if a row of {@code points} may relay a command to one of their switches. */
    public static void checkPassThroughRows(List<PointAddress> points) {
        Optional<PointAddress> row = points.stream()
                .filter(point -> point.options().passThroughKinds().stream().anyMatch(CommandKind::isSwitchCommand))
                .findFirst();
        for (PointAddress point : points) {
            if (row.isPresent() && point.type().isSwitch() && point.commandAddress() == NO_ADDRESS) {
                throw new InvalidInputException("the pass_through row '"
                        + row.get().point() + "' allows single or double commands, but switch '" + point.point()
                        + "' has no command_address, so the row may operate that switch unchecked");
            }
        }
    }

    public StationAddresses getStation(String station) {
        StationAddresses addresses = stations.get(station);
        if (addresses == null) {
            throw new InvalidInputException("station '" + station + "' has no row in the point list");
        }
        return addresses;
    }

    public Map<String, List<PointAddress>> getPointsByStation() {
        Map<String, List<PointAddress>> points = new LinkedHashMap<>();
        stations.forEach((station, addresses) -> points.put(station, addresses.points()));
        return points;
    }

    public int countPoints() {
        return stations.values().stream()
                .mapToInt(station -> station.points().size())
                .sum();
    }
}
