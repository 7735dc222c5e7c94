package io.interlock.protocol.http;

import io.interlock.core.model.PowerReadings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The active power at the terminals in one station, at one version.
 *
 * @param ageMs of all its values; null unless they are fresh
 */
public record StationPower(
        String station, long networkVersion, @Nullable Long ageMs, List<Point> points) {
    /**
     * One terminal of a line, transformer, load or source.
     *
     * @param powerMw from the node into the equipment; null unless the quality is {@code GOOD}
     * @param deadbandMw by how much {@code powerMw} can differ from the measurement
     */
    public record Point(
            String id,
            PowerReadings.Quality quality,
            @Nullable Double powerMw,
            double deadbandMw) {}
}
