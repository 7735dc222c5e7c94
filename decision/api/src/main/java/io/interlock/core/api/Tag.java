package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A safety tag or portable earth on exactly one of {@code device}, {@code node} and {@code line}. It never expires.
 *
 * @param stations the station of the tagged device, or those of the tagged section
 * @param owners the users who must each remove it; empty once it is removed
 * @param warning why earthing was refused where this portable earth was recorded as already applied, or null
 * @param transformer the tagged transformer, of which {@code node} is a winding, or null
 * @param liveWarning says that the section of this hold was or may have been live when it was placed, or names the sensors out of
 *     service that the check of this portable earth ignored; null otherwise
 */
public record Tag(
        String id,
        TagKind kind,
        @Nullable String device,
        @Nullable String node,
        @Nullable String line,
        List<String> stations,
        String note,
        long addedAtWallTimeMs,
        List<String> owners,
        @SinceLevel(2) @Nullable String warning,
        @SinceLevel(2) @Nullable String transformer,
        @SinceLevel(value = 3, omittable = true) @Nullable String liveWarning)
        implements Resource {
    public Tag withOwner(String owner) {
        return withOwners(
                Stream.concat(owners.stream(), Stream.of(owner)).distinct().toList());
    }

    public Tag withoutOwner(String owner) {
        return withOwners(owners.stream().filter(other -> !other.equals(owner)).toList());
    }

    public Tag withAddedStations(List<String> added) {
        return copyTag(
                Stream.concat(stations.stream(), added.stream()).distinct().toList(), owners);
    }

    private Tag withOwners(List<String> newOwners) {
        return copyTag(stations, newOwners);
    }

    private Tag copyTag(List<String> newStations, List<String> newOwners) {
        return new Tag(
                id,
                kind,
                device,
                node,
                line,
                newStations,
                note,
                addedAtWallTimeMs,
                newOwners,
                warning,
                transformer,
                liveWarning);
    }
}
