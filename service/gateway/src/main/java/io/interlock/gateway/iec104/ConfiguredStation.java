package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.DialedStation;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointListCsv;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The settings of a station and its rows of the point list. */
public record ConfiguredStation(Iec104Station settings, List<PointAddress> points) implements DialedStation {
    @Override
    public Map<String, String> formatRows() {
        Map<String, String> rows = new LinkedHashMap<>();
        points.forEach(point -> rows.put(point.point(), PointListCsv.formatRow(getId(), point)));
        return rows;
    }

    /** Returns the rows of the switches and sensors, and then those of power, in the order of {@link #createLayout}. */
    public List<PointAddress> listModelPoints() {
        return points.stream()
                .filter(point -> point.type().isInModel())
                .sorted(Comparator.comparing(PointAddress::isPower))
                .toList();
    }

    /** Each common address is a poll group. */
    @Override
    public PointLayout createLayout() {
        return new PointLayout(
                getId(),
                settings.getProfile(),
                settings.getMaxCommandDelayMs(),
                listModelPoints().stream()
                        .filter(point -> !point.isPower())
                        .map(point -> new PointLayout.Point(
                                point.point(),
                                point.type().isSensor(),
                                point.commonAddress(),
                                point.listMonitoredAddresses().size(),
                                point.listCommandAddresses().contains(point.synchronizeAddress())))
                        .toList(),
                points.stream()
                        .filter(PointAddress::isPower)
                        .map(point -> new PointLayout.PowerPoint(point.point(), point.commonAddress()))
                        .toList());
    }

    @Nullable
    PointAddress findPoint(String pointId) {
        return points.stream()
                .filter(point -> point.type().isInModel() && point.point().equals(pointId))
                .findFirst()
                .orElse(null);
    }

    public List<Integer> listCommonAddresses() {
        return points.stream().map(PointAddress::commonAddress).distinct().toList();
    }
}
