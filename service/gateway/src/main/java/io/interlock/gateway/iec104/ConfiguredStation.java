package io.interlock.gateway.iec104;

import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.List;

/** The settings of a station and its rows of the point list. */
public record ConfiguredStation(Iec104Station settings, List<PointAddress> points) {
    public String getId() {
        return settings.station();
    }

    /** Returns the common addresses that have a switch or sensor. */
    List<Integer> listPolledCommonAddresses() {
        return points.stream()
                .filter(point -> point.type().isInModel())
                .map(PointAddress::commonAddress)
                .distinct()
                .toList();
    }

    public List<Integer> listCommonAddresses() {
        return points.stream().map(PointAddress::commonAddress).distinct().toList();
    }
}
