package io.interlock.oracle;

import io.interlock.oracle.OracleNetwork.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Enumerates the completions of a map of values, in which an absent point is uncertain. */
final class Worlds {
    private Worlds() {}

    /** Enumerates all worlds, except those that differ only in points that {@code predicate} does not read. */
    static boolean existsWorld(Map<String, Boolean> values, Predicate<World> predicate) {
        List<String> defaultedPoints = new ArrayList<>();
        World world = point -> {
            if (!values.containsKey(point) && !defaultedPoints.contains(point)) {
                defaultedPoints.add(point);
            }
            return values.getOrDefault(point, false);
        };
        if (predicate.test(world)) {
            return true;
        }
        Map<String, Boolean> prefix = values;
        for (String point : defaultedPoints) {
            if (existsWorld(withValue(prefix, point, true), predicate)) {
                return true;
            }
            prefix = withValue(prefix, point, false);
        }
        return false;
    }

    static Map<String, Boolean> withValue(Map<String, Boolean> values, String point, boolean value) {
        Map<String, Boolean> copy = new HashMap<>(values);
        copy.put(point, value);
        return copy;
    }
}
