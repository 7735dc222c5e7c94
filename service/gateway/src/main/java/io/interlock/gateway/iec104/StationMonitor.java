package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.DriverSession;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the gateway knows about one station beyond a single connection: unconfirmed events, and why it cannot link. */
final class StationMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StationMonitor.class);

    private final ConfiguredStation station;
    private final Map<ObjectKey, UnconfirmedEvent> events = new LinkedHashMap<>();
    private @Nullable String problem;

    private record ObjectKey(String point, int address) {}

    StationMonitor(ConfiguredStation station) {
        this.station = station;
    }

    ConfiguredStation getStation() {
        return station;
    }

    UnconfirmedEvent getEvent(String point, int address) {
        return events.computeIfAbsent(new ObjectKey(point, address), key -> new UnconfirmedEvent());
    }

    void discardEvents() {
        events.values().forEach(UnconfirmedEvent::discardEvent);
    }

    void setProblem(@Nullable String newProblem) {
        if (newProblem != null && !newProblem.equals(problem)) {
            LOGGER.warn("Station {}: {}", station.getId(), DriverSession.sanitizeText(newProblem));
        }
        problem = newProblem;
    }
}
