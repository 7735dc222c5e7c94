package io.interlock.gateway.iec104;

import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Maps the object addresses and ids of one station to the indices of its {@link PointImage}. */
final class PointIndex {
    static final int NOT_FOUND = -1;

    private final List<PointAddress> points = new ArrayList<>();
    private final Map<Integer, Integer> indicesByAddress = new HashMap<>();
    private final Map<String, Integer> indicesById = new HashMap<>();
    private final Set<Integer> overflowAddresses = new HashSet<>();

    PointIndex(StationAddresses station) {
        for (PointAddress point : station.points()) {
            if (point.type() == PointType.OVERFLOW) {
                overflowAddresses.add(point.address());
            } else {
                indicesByAddress.put(point.address(), points.size());
                indicesById.put(point.point(), points.size());
                points.add(point);
            }
        }
    }

    int findByAddress(int address) {
        return indicesByAddress.getOrDefault(address, NOT_FOUND);
    }

    int findById(String id) {
        return indicesById.getOrDefault(id, NOT_FOUND);
    }

    PointAddress getPoint(int index) {
        return points.get(index);
    }

    boolean isOverflowAddress(int address) {
        return overflowAddresses.contains(address);
    }

    PointImage createUnknownImage() {
        return new PointImage(points.stream()
                .map(point -> new PointImage.Declaration(
                        point.point(),
                        point.type().isSensor(),
                        RawValue.getBadQuality(point.type().isSensor())))
                .toList());
    }
}
