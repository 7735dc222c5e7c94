package io.interlock.protocol.http;

import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SectionColor;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Everything that the diagram of a station shows, at one version. Maps are keyed by section id and by point id.
 *
 * @param lastKnown the earlier values of the unknown points, with their ages at this version
 * @param tagSections the section of each hold and portable earth, by tag id
 * @param shadow whether the station is in shadow mode, in which its SCADA's commands are not checked
 */
public record StationColoring(
        String station,
        long networkVersion,
        String modelHash,
        StationLink link,
        Map<String, SectionColor> sections,
        Map<String, Reading> readings,
        List<Permit> permits,
        List<Tag> tags,
        List<String> sensorsOutOfService,
        Map<String, LastKnownValue> lastKnown,
        Map<String, String> tagSections,
        boolean shadow,
        List<Trip> trips,
        List<Loading> loadings) {
    /**
     * A line or transformer with a rating, and an end at this station.
     *
     * @param powerMw that of its most loaded measured end, to 0.1 MW; null if no end has a current measurement
     * @param ratingMw that of the same end
     */
    public record Loading(
            SearchHit.Kind kind,
            String id,
            String name,
            @Nullable Double powerMw,
            double ratingMw) {}

    /** A breaker that is open after a trip. {@code circuit} names its line, transformer or load, or is empty. */
    public record Trip(String device, String circuit, long wallTimeMs) {}

    /** Compares everything but the version and the ages, which change continuously. */
    public boolean hasSameContent(StationColoring other) {
        return link.hasSameContent(other.link)
                && shadow == other.shadow
                && sections.equals(other.sections)
                && readings.equals(other.readings)
                && permits.equals(other.permits)
                && tags.equals(other.tags)
                && loadings.equals(other.loadings)
                && trips.equals(other.trips)
                && sensorsOutOfService.equals(other.sensorsOutOfService)
                && getLastKnownReadings().equals(other.getLastKnownReadings());
    }

    private Map<String, Reading> getLastKnownReadings() {
        return lastKnown.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().value()));
    }
}
