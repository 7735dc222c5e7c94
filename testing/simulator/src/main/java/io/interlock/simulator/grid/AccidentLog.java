package io.interlock.simulator.grid;

import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Counts all accidents and keeps the latest. */
final class AccidentLog {
    private static final int MAX_LATEST_COUNT = 1000;

    private final Map<String, Long> countsByKind = new TreeMap<>();
    private final Queue<Accident> latestAccidents = new ArrayDeque<>();

    void addAccident(Accident accident) {
        countsByKind.merge(accident.kind(), 1L, Long::sum);
        latestAccidents.add(accident);
        if (latestAccidents.size() > MAX_LATEST_COUNT) {
            latestAccidents.remove();
        }
    }

    Accidents getAccidents() {
        long count = countsByKind.values().stream().mapToLong(Long::longValue).sum();
        return new Accidents(count, new TreeMap<>(countsByKind), List.copyOf(latestAccidents));
    }
}
