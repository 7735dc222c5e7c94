package io.interlock.protocol.pointlist;

import io.interlock.core.model.ModelDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Compares a point list with a valid model. A station without any row is assumed to use another protocol. */
public final class PointListValidator {
    private final List<Finding> findings = new ArrayList<>();

    /** An error leaves a point unknown or ignored. A warning limits what the service can do with it. */
    public record Finding(boolean isError, String message) {}

    private PointListValidator() {}

    public static List<Finding> validatePointList(
            Map<String, ? extends List<? extends ListedPoint>> pointsByStation, ModelDefinition model) {
        PointListValidator validator = new PointListValidator();
        Map<String, List<ModelPoint>> modelPoints = ModelPoint.listByStation(model);
        pointsByStation.forEach((station, points) -> {
            List<ModelPoint> expected = modelPoints.getOrDefault(station, List.of());
            if (expected.isEmpty()) {
                validator.addError("station '" + station + "' is not in the model, or has no point there");
            } else {
                validator.compareStation(station, points, expected);
            }
        });
        return validator.findings;
    }

    private void compareStation(String station, List<? extends ListedPoint> points, List<ModelPoint> expectedPoints) {
        Map<String, ModelPoint> missingPoints = new LinkedHashMap<>();
        expectedPoints.forEach(point -> missingPoints.put(point.id(), point));
        for (ListedPoint point : points) {
            if (!point.type().isInModel()) {
                continue;
            }
            ModelPoint expected = missingPoints.remove(point.point());
            String element = describePoint(station, point.point());
            if (point.isPower() && (expected == null || !expected.isPower())) {
                addError(element + " has " + PointTable.MW_PER_UNIT + ", but is no power point of that station; "
                        + describePowerPoints(expectedPoints));
            } else if (expected != null && expected.isPower() && !point.isPower()) {
                addError(element + " is a power point, so it needs a measurement type and " + PointTable.MW_PER_UNIT);
            } else if (expected == null) {
                addError(element + " is not a switch or sensor of that station in the model");
            } else if (expected.isSensor() != point.type().isSensor()) {
                addError(element + " has type " + point.type().getName() + ", but is a "
                        + (expected.isSensor() ? "sensor" : "switch") + " in the model");
            } else if (point.type().isSwitch()) {
                checkSwitch(element, point, expected);
            }
        }
        missingPoints.values().stream()
                .filter(point -> !point.isPower())
                .forEach(
                        point -> addError(describePoint(station, point.id()) + " has no row, so it is always unknown"));
        List<ModelPoint> unmeasured =
                missingPoints.values().stream().filter(ModelPoint::isPower).toList();
        if (!unmeasured.isEmpty() && points.stream().anyMatch(ListedPoint::isPower)) {
            addWarning("station '" + station + "' measures no power at " + unmeasured.size()
                    + " terminal(s), starting with '" + unmeasured.getFirst().id() + "'");
        }
    }

    private static String describePowerPoints(List<ModelPoint> expectedPoints) {
        return expectedPoints.stream()
                .filter(ModelPoint::isPower)
                .findFirst()
                .map(point -> "'point-list generate' lists them, such as '" + point.id() + "'")
                .orElse("it has none, because the model has no ratingMw or no equipment there");
    }

    private void checkSwitch(String element, ListedPoint point, ModelPoint expected) {
        if (point.hasCommandAddress() && point.findUninvertedCommandType() != null) {
            addWarning(element + " has type double_inverted but command_type " + point.findUninvertedCommandType()
                    + "; check the polarity of its command");
        }
        if (point.type().showsTargetDuringTravel(true) || point.type().showsTargetDuringTravel(false)) {
            addWarning(element + " is a single point, which reports a contact in travel as an end position");
        }
        if (!point.hasCommandAddress()) {
            addWarning(element + " has no command_address, so every command to it fails");
        } else if (!point.hasSynchronizeAddress() && expected.hasSynchroCheck()) {
            addWarning(element + " has synchroCheck but no synchronize_address, so a synchronize close fails");
        }
    }

    private static String describePoint(String station, String point) {
        return "point '" + point + "' of station '" + station + "'";
    }

    private void addError(String message) {
        findings.add(new Finding(true, message));
    }

    private void addWarning(String message) {
        findings.add(new Finding(false, message));
    }
}
