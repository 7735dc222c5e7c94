package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.driver.StationSettings;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The IEC 60870-5-104 stations that a gateway dials.
 *
 * @param pointList the CSV file with the addresses of their points
 * @param link the window sizes and timeouts of the stations without their own; those of the standard if null
 */
public record Iec104Configuration(
        Path pointList,
        List<Iec104Station> stations,
        @Nullable LinkParameters link,
        @Nullable ProxySettings proxy) {
    public Iec104Configuration {
        StationSettings.checkDistinctStations(stations);
    }

    /**
     * Reads the point list, and groups the stations by the socket that their addresses name.
     *
     * @param addressResolver see {@link io.interlock.transport.Network#resolveAddresses}
     * @throws InvalidInputException if the point list is invalid, or stations on one address conflict
     */
    public List<Outstation> loadOutstations(Function<List<String>, Map<String, String>> addressResolver) {
        PointList points = PointListCsv.readFile(pointList);
        LinkParameters sharedLink = requireNonNullElse(link, LinkParameters.DEFAULT);
        return DialedOutstation.groupBySocket(stations, addressResolver).stream()
                .map(members -> new Outstation(
                        members.stream()
                                .map(station -> new ConfiguredStation(
                                        station,
                                        points.getStation(station.station()).points()))
                                .toList(),
                        sharedLink))
                .toList();
    }
}
