package io.interlock.iec104.pointlist;

import static io.interlock.iec104.pointlist.PointList.NO_ADDRESS;

import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Compares a point list with a valid model. A station without any row is assumed to use the station link. */
public final class PointListValidator {
    private final List<Finding> findings = new ArrayList<>();

    /** An error leaves a point unknown or ignored. A warning limits what the service can do with it. */
    public record Finding(boolean isError, String message) {}

    private PointListValidator() {}

    public static List<Finding> validatePointList(PointList pointList, ModelDefinition model) {
        PointListValidator validator = new PointListValidator();
        PointList expectedList = PointListGenerator.generatePointList(model);
        for (StationAddresses station : pointList.stations().values()) {
            StationAddresses expected = expectedList.stations().get(station.station());
            if (expected == null) {
                validator.addError("station '" + station.station() + "' is not in the model, or has no point there");
            } else {
                validator.compareStation(station, expected);
            }
        }
        return validator.findings;
    }

    private void compareStation(StationAddresses station, StationAddresses expectedStation) {
        Map<String, PointAddress> missingPoints = new LinkedHashMap<>();
        expectedStation.points().forEach(point -> missingPoints.put(point.point(), point));
        for (PointAddress point : station.points()) {
            if (!point.type().isInModel()) {
                continue;
            }
            PointAddress expected = missingPoints.remove(point.point());
            String element = describePoint(station, point);
            if (expected == null) {
                addError(element + " is not a switch or sensor of that station in the model");
            } else if (expected.type().isSensor() != point.type().isSensor()) {
                addError(element + " has type " + point.type().getName() + ", but is a "
                        + (expected.type().isSensor() ? "sensor" : "switch") + " in the model");
            } else if (point.type().isSwitch()) {
                checkSwitch(element, point, expected);
            }
        }
        missingPoints
                .values()
                .forEach(point -> addError(describePoint(station, point) + " has no row, so it is always unknown"));
    }

    private void checkSwitch(String element, PointAddress point, PointAddress expected) {
        if (point.type() == PointType.DOUBLE_INVERTED
                && point.commandType() == CommandType.DOUBLE
                && point.commandAddress() != NO_ADDRESS) {
            addWarning(
                    element + " has type double_inverted but command_type double; check the polarity of its command");
        }
        if (point.type() == PointType.SINGLE || point.type() == PointType.SINGLE_INVERTED) {
            addWarning(element + " is a single point, which reports a contact in travel as an end position");
        }
        if (point.commandAddress() == NO_ADDRESS) {
            addWarning(element + " has no command_address, so every command to it fails");
        } else if (point.synchronizeAddress() == NO_ADDRESS && expected.synchronizeAddress() != NO_ADDRESS) {
            addWarning(element + " has synchroCheck but no synchronize_address, so a synchronize close fails");
        }
    }

    private static String describePoint(StationAddresses station, PointAddress point) {
        return "point '" + point.point() + "' of station '" + station.station() + "'";
    }

    private void addError(String message) {
        findings.add(new Finding(true, message));
    }

    private void addWarning(String message) {
        findings.add(new Finding(false, message));
    }
}
