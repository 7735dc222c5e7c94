package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A safety tag or portable earth on exactly one of {@code device}, {@code node} and {@code line}. It never expires.
 *
 * @param stations the stations of the tagged device, node or line ends
 * @param owners the users who must each remove it; empty once it is removed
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
        List<String> owners)
        implements Resource {
    public Tag withOwners(List<String> newOwners) {
        return new Tag(id, kind, device, node, line, stations, note, addedAtWallTimeMs, newOwners);
    }
}
