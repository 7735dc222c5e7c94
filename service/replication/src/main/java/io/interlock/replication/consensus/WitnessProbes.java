package io.interlock.replication.consensus;

import io.interlock.replication.model.LogPosition;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.Peer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks replicas of releases up to 3.1.0, whose heartbeats do not describe their log, whether they would vote for a given
 * log. The question is a pre-vote, which changes no term, and its term only identifies the response.
 */
final class WitnessProbes {
    private final Set<Peer> grantingWitnesses = new HashSet<>();
    private @Nullable RequestVote candidacy;

    private int probeTerm;

    /** The terms count down from {@code initialTerm}, which must be far from those of elections and of other instances. */
    WitnessProbes(int initialTerm) {
        probeTerm = initialTerm;
    }

    /** Returns whether {@code witness} has granted a pre-vote for the log of {@code request}, and otherwise asks it. */
    boolean requestGrant(Peer witness, RequestVote request) {
        RequestVote preVote = createPreVote(request.term(), request);
        if (!preVote.equals(candidacy)) {
            candidacy = preVote;
            probeTerm--;
            grantingWitnesses.clear();
        }
        if (grantingWitnesses.contains(witness)) {
            return true;
        }
        witness.sendMessage(createPreVote(probeTerm, request));
        return false;
    }

    /** Returns whether {@code witness} has granted the latest pre-vote, and that was for {@code lastPosition}. */
    boolean hasGrant(Peer witness, LogPosition lastPosition) {
        return candidacy != null
                && candidacy.getLastPosition().equals(lastPosition)
                && grantingWitnesses.contains(witness);
    }

    void onVote(Peer witness, Vote vote) {
        if (vote.isPreVote() && vote.isGranted() && vote.term() == probeTerm) {
            grantingWitnesses.removeIf(peer -> !peer.isOpen());
            grantingWitnesses.add(witness);
        }
    }

    private static RequestVote createPreVote(int term, RequestVote request) {
        return new RequestVote(VoteKind.PRE_VOTE, term, request.lastIndex(), request.lastTerm());
    }
}
