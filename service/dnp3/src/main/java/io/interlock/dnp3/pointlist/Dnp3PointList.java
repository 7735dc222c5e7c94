package io.interlock.dnp3.pointlist;

import static io.interlock.dnp3.pointlist.Dnp3Point.NO_INDEX;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.pointlist.ModelPoint;
import io.interlock.protocol.pointlist.PointTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The DNP3 indexes of the model's switches and sensors, by station id. */
public record Dnp3PointList(SequencedMap<String, List<Dnp3Point>> stations) {
    public static final int GENERATED_OUTSTATION_ADDRESS = 10;

    public static Dnp3PointList readFile(Path file) {
        return PointTable.readFile(file, Dnp3PointListCsv::parseTable);
    }

    /** Assigns indexes to every point of a valid model: the simulator's, and a template for real stations. Omits stations without points. */
    public static Dnp3PointList generate(ModelDefinition model) {
        Dnp3PointList pointList = new Dnp3PointList(new LinkedHashMap<>());
        ModelPoint.listByStation(model).forEach((station, points) -> {
            if (!points.isEmpty()) {
                pointList.stations.put(station, generatePoints(points));
            }
        });
        return pointList;
    }

    /** Throws {@link InvalidInputException} if a row of {@code points} may relay a control to one of their switches. */
    public static void checkPassThroughRows(List<Dnp3Point> points) {
        points.stream()
                .filter(row -> row.commandType() == ControlType.RELAY)
                .findFirst()
                .ifPresent(row -> {
                    for (Dnp3Point point : points) {
                        if (point.type().isSwitch() && !point.hasCommandAddress()) {
                            throw new InvalidInputException("the pass_through row '" + row.point()
                                    + "' has the command_type relay, but switch '" + point.point()
                                    + "' has no command_address, so the row may operate that switch unchecked");
                        }
                    }
                });
    }

    public List<Dnp3Point> getStation(String station) {
        List<Dnp3Point> points = stations.get(station);
        if (points == null) {
            throw new InvalidInputException("station '" + station + "' has no row in the point list");
        }
        return points;
    }

    public byte[] formatTable() {
        return Dnp3PointListCsv.formatTable(this);
    }

    private static List<Dnp3Point> generatePoints(List<ModelPoint> modelPoints) {
        int switchCount =
                (int) modelPoints.stream().filter(point -> !point.isSensor()).count();
        List<Dnp3Point> points = new ArrayList<>();
        for (ModelPoint point : modelPoints) {
            int index = points.size();
            if (point.isPower()) {
                points.add(Dnp3Point.createPower(point.id(), GENERATED_OUTSTATION_ADDRESS, index - switchCount, 1));
                continue;
            }
            boolean isSensor = point.isSensor();
            points.add(new Dnp3Point(
                    point.id(),
                    isSensor ? Dnp3PointType.ANALOG : Dnp3PointType.DOUBLE,
                    GENERATED_OUTSTATION_ADDRESS,
                    isSensor ? index - switchCount : index,
                    NO_INDEX,
                    isSensor ? 1 : 0,
                    ControlType.TRIP_CLOSE,
                    isSensor ? NO_INDEX : index,
                    NO_INDEX,
                    point.hasSynchroCheck() ? switchCount + index : NO_INDEX,
                    null,
                    null));
        }
        return points;
    }
}
