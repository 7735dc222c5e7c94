package io.interlock.gateway.dnp3;

import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointListCsv;
import io.interlock.gateway.driver.DialedStation;
import io.interlock.gateway.driver.PointLayout;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The settings of a DNP3 station and its rows of the point list. */
public record ConfiguredDnp3Station(Dnp3Station settings, List<Dnp3Point> points) implements DialedStation {
    /** Returns the rows of the switches and sensors, and then those of power, in the order of {@link #createLayout}. */
    public List<Dnp3Point> listModelPoints() {
        return points.stream()
                .filter(point -> point.type().isInModel())
                .sorted(Comparator.comparing(Dnp3Point::isPower))
                .toList();
    }

    /** Each outstation address is a poll group. */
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
                                point.outstationAddress(),
                                point.listMonitoredAddresses().size(),
                                point.hasSynchronizeAddress()))
                        .toList(),
                points.stream()
                        .filter(Dnp3Point::isPower)
                        .map(point -> new PointLayout.PowerPoint(point.point(), point.outstationAddress()))
                        .toList());
    }

    @Override
    public Map<String, String> formatRows() {
        Map<String, String> rows = new LinkedHashMap<>();
        points.forEach(point -> rows.put(point.point(), Dnp3PointListCsv.formatRow(getId(), point)));
        return rows;
    }

    public List<Integer> listOutstationAddresses() {
        return points.stream().map(Dnp3Point::outstationAddress).distinct().toList();
    }
}
