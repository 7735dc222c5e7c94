package io.interlock.replication.consensus;

import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.Peer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks witnesses of releases up to 3.1.0, whose heartbeats do not describe their log, whether they would vote for another
 * candidate. The question is a pre-vote, which changes no term, and its term only identifies the response.
 */
final class WitnessProbes {
    private final Set<Peer> grantingWitnesses = new HashSet<>();
    private @Nullable RequestVote candidacy;

    /** Counts down from a value that no election reaches. */
    private int probeTerm = Integer.MAX_VALUE;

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
