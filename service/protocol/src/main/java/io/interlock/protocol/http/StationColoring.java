package io.interlock.protocol.http;

import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Permit;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.topology.SectionColor;
import java.util.List;
import java.util.Map;

/** Everything that the diagram of a station shows, at one version. Maps are keyed by section id and by point id.
 *
 * @param lastKnown the earlier values of the unknown points, with their ages at this version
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
        Map<String, LastKnownValue> lastKnown) {
    /** Compares everything but the version and the ages, which change continuously. */
    public boolean hasSameContent(StationColoring other) {
        return link.status() == other.link.status()
                && sections.equals(other.sections)
                && readings.equals(other.readings)
                && permits.equals(other.permits)
                && tags.equals(other.tags)
                && sensorsOutOfService.equals(other.sensorsOutOfService);
    }
}
