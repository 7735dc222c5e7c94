package io.interlock.iec104.pointlist;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.AsduType;
import java.util.List;
import java.util.SequencedMap;

/** The IEC 104 addresses of the model's switches and sensors, by station id. */
public record PointList(SequencedMap<String, StationAddresses> stations) {
    /** The object address of a command that does not exist. */
    public static final int NO_ADDRESS = 0;

    /** The addresses of one station. */
    public record StationAddresses(String station, int commonAddress, List<PointAddress> points) {}

    /**
     * The addresses of one point.
     *
     * @param kvPerUnit the factor from a measured value to kV; 0 unless the point is a sensor
     * @param synchronizeAddress the command that closes under supervision of the synchro-check relay
     */
    public record PointAddress(
            String point,
            PointType type,
            int address,
            double kvPerUnit,
            AsduType commandType,
            int commandAddress,
            int synchronizeAddress) {}

    public StationAddresses getStation(String station) {
        StationAddresses addresses = stations.get(station);
        if (addresses == null) {
            throw new InvalidInputException("station '" + station + "' has no row in the point list");
        }
        return addresses;
    }

    public int countPoints() {
        return stations.values().stream()
                .mapToInt(station -> station.points().size())
                .sum();
    }
}
