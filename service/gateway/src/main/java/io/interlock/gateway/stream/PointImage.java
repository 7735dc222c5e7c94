package io.interlock.gateway.stream;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The latest raw value of each point that a station declared. Only the points that the catalog gives the station are
 * reported. The others are tracked too, so that a model update needs no round trip to the station.
 */
public final class PointImage {
    private final String[] ids;
    private final boolean[] isSensor;
    private final boolean[] isInCatalog;
    private final int[] liveThresholdVolts;
    private final int[] rawValues;

    /** A point and its initial {@link RawValue}. */
    public record Declaration(String id, boolean isSensor, int rawValue) {}

    public PointImage(List<Declaration> points) {
        ids = new String[points.size()];
        isSensor = new boolean[ids.length];
        isInCatalog = new boolean[ids.length];
        liveThresholdVolts = new int[ids.length];
        rawValues = new int[ids.length];
        Set<String> declaredIds = new HashSet<>();
        for (int index = 0; index < ids.length; index++) {
            Declaration point = points.get(index);
            if (!declaredIds.add(point.id())) {
                throw new InvalidInputException("point '" + point.id() + "' is declared twice");
            }
            ids[index] = point.id();
            isSensor[index] = point.isSensor();
            rawValues[index] = point.rawValue();
        }
    }

    public int getPointCount() {
        return ids.length;
    }

    public String getId(int index) {
        return ids[index];
    }

    public boolean isSensor(int index) {
        return isSensor[index];
    }

    /** Takes the thresholds from {@code catalogEntry}, and returns the declared ids that it lacks. */
    public List<String> applyCatalog(StationPoints catalogEntry) {
        Set<String> switches = new HashSet<>(catalogEntry.switches());
        Map<String, Double> thresholdsKv = new HashMap<>();
        for (SensorThreshold threshold : catalogEntry.sensors()) {
            thresholdsKv.put(threshold.sensor(), threshold.liveThresholdKv());
        }
        List<String> ignoredIds = new ArrayList<>();
        for (int index = 0; index < ids.length; index++) {
            String id = ids[index];
            isInCatalog[index] = isSensor[index] ? thresholdsKv.containsKey(id) : switches.contains(id);
            liveThresholdVolts[index] =
                    Math.clamp(Math.round(thresholdsKv.getOrDefault(id, 0.0) * 1000), 1, Integer.MAX_VALUE);
            if (!isInCatalog[index]) {
                ignoredIds.add(id);
            }
        }
        return ignoredIds;
    }

    /** Copies the raw values of {@code other} and returns true, unless it has other points or would change a reading. */
    boolean tryCopyEquivalentValues(PointImage other) {
        boolean isEquivalent = Arrays.equals(ids, other.ids)
                && Arrays.equals(isSensor, other.isSensor)
                && IntStream.range(0, ids.length)
                        .allMatch(index -> classifyValue(index, other.rawValues[index]) == getValue(index));
        if (isEquivalent) {
            System.arraycopy(other.rawValues, 0, rawValues, 0, rawValues.length);
        }
        return isEquivalent;
    }

    public boolean isInCatalog(int index) {
        return isInCatalog[index];
    }

    public int getRawValue(int index) {
        return rawValues[index];
    }

    /** Stores {@code rawValue}, and returns true if that is a change to report. */
    public boolean setRawValue(int index, int rawValue) {
        int previous = rawValues[index];
        rawValues[index] = rawValue;
        return isInCatalog[index] && classifyValue(index, previous) != classifyValue(index, rawValue);
    }

    public PointValue getValue(int index) {
        return classifyValue(index, rawValues[index]);
    }

    public PointValue classifyValue(int index, int rawValue) {
        return isSensor[index]
                ? RawValue.classifySensor(rawValue, liveThresholdVolts[index])
                : RawValue.classifySwitch(rawValue);
    }

    /** Returns the reported points with their current values, except those that {@code earlierValues} has by id. */
    public List<PointReading> getReadings(Map<String, PointValue> earlierValues) {
        List<PointReading> readings = new ArrayList<>(ids.length);
        for (int index = 0; index < ids.length; index++) {
            if (isInCatalog[index]) {
                readings.add(new PointReading(ids[index], earlierValues.getOrDefault(ids[index], getValue(index))));
            }
        }
        return readings;
    }
}
