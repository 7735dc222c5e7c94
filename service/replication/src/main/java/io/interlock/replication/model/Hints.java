package io.interlock.replication.model;

import java.util.List;

/**
 * What a replica has observed, and would otherwise forget in a restart. Old or lost hints cost only time or availability.
 *
 * @param committedPosition a log that contains it has only committed entries before it
 */
public record Hints(LogPosition committedPosition, List<MemberLocation> locations) {
    public static final Hints NONE = new Hints(LogPosition.ORIGIN, List.of());
}
