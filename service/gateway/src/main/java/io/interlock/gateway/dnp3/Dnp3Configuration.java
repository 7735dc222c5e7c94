package io.interlock.gateway.dnp3;

import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.driver.StationSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The DNP3 stations that a gateway dials.
 *
 * @param pointList the CSV file with the indexes of their points
 */
public record Dnp3Configuration(
        Path pointList,
        List<Dnp3Station> stations,
        @Nullable ProxySettings proxy) {
    public Dnp3Configuration {
        StationSettings.checkDistinctStations(stations);
    }

    /**
     * Reads the point list, and groups the stations by the socket that their addresses name.
     *
     * @throws InvalidInputException if the point list is invalid, or stations on one address conflict
     */
    public List<Dnp3Outstation> loadOutstations(Function<List<String>, Map<String, String>> addressResolver) {
        Dnp3PointList points = Dnp3PointList.readFile(pointList);
        return DialedOutstation.groupBySocket(stations, addressResolver).stream()
                .map(members -> new Dnp3Outstation(members.stream()
                        .map(station -> new ConfiguredDnp3Station(station, points.getStation(station.station())))
                        .toList()))
                .toList();
    }
}
