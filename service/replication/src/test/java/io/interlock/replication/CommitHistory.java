package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the safety of a whole simulation: whatever any replica ever applied is one sequence. */
final class CommitHistory {
    private final List<Long> stateHashes = new ArrayList<>();
    private final Set<Long> leaderTerms = new HashSet<>();
    private long lastTerm;
    private int lastSequence;

    int getEntryCount() {
        return stateHashes.size();
    }

    long getLastTerm() {
        return lastTerm;
    }

    int getLeaderCount() {
        return leaderTerms.size();
    }

    void checkLeader(long term) {
        assertThat(leaderTerms.add(term)).as("term %d has one leader", term).isTrue();
    }

    void checkCommit(int position, long term, byte[] payload, long stateHash) {
        if (position < stateHashes.size()) {
            assertThat(stateHash).as("state after entry %d", position).isEqualTo(stateHashes.get(position));
            return;
        }
        ByteBuffer fields = ByteBuffer.wrap(payload);
        assertThat(fields.getLong()).as("term of the append").isEqualTo(term).isGreaterThanOrEqualTo(lastTerm);
        int sequence = fields.getInt();
        assertThat(sequence).as("position in term %d", term).isEqualTo(term == lastTerm ? lastSequence + 1 : 0);
        lastTerm = term;
        lastSequence = sequence;
        stateHashes.add(stateHash);
    }
}
