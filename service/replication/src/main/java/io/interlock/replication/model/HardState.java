package io.interlock.replication.model;

import org.jspecify.annotations.Nullable;

/**
 * What a replica stores besides entries and snapshots.
 *
 * @param incarnation identifies the cluster's history; {@link #NO_INCARNATION} until an empty replica has joined
 */
public record HardState(
        MemberId self, long incarnation, int term, @Nullable MemberId votedFor) {
    public static final long NO_INCARNATION = 0;

    public HardState withVote(int newTerm, @Nullable MemberId newVotedFor) {
        return new HardState(self, incarnation, newTerm, newVotedFor);
    }

    public HardState withIncarnation(long newIncarnation) {
        return new HardState(self, newIncarnation, term, votedFor);
    }
}
