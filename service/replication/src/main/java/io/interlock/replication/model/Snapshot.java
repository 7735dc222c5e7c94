package io.interlock.replication.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state after the entry at {@code index}.
 *
 * @param partialEntry the fragments so far of an application entry that is incomplete at {@code index}
 * @param applicationState null in a new cluster whose application starts empty, and on a log-only voter
 */
public record Snapshot(
        long index, int term, ClusterState cluster, byte[] partialEntry, byte @Nullable [] applicationState) {
    /** The state of a replica that has not received a snapshot yet. */
    public static final Snapshot EMPTY =
            new Snapshot(0, 0, new ClusterState(Membership.UNKNOWN, Map.of(), Map.of()), new byte[0], null);

    public Snapshot withApplicationState(byte @Nullable [] state) {
        return new Snapshot(index, term, cluster, partialEntry, state);
    }

    public LogPosition getPosition() {
        return new LogPosition(term, index);
    }
}
