package io.interlock.replica.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.peer.PeerMessage.EarlyRequest;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationReceiverTest {
    private static final long TERM = 5;
    private static final OperationRequest REQUEST = new OperationRequest(
            1, TERM, 1_000, new LeaderOperation.Decide(new Submission("alice", new Request.NoOperation("key"))), null);

    private final OperationReceiver receiver = new OperationReceiver(TERM);
    private final List<String> executedSenderIds = new ArrayList<>();

    @Test
    void holdsAnEarlyRequestAndDropsItsRepetition() {
        receiver.handleEarlyRequest("r1", new EarlyRequest(REQUEST, TERM - 1));
        startExecuting(OptionalLong.of(TERM - 1));
        assertThat(executedSenderIds).containsExactly("r1");

        receiver.handleRequest("r1", REQUEST);
        receiver.handleRequest("r2", REQUEST);
        assertThat(executedSenderIds).containsExactly("r1", "r2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheRepetitionIfTheDeadlineIsOnAnotherClock(boolean hasJumped) {
        startExecuting(hasJumped ? OptionalLong.empty() : OptionalLong.of(TERM - 1));
        receiver.handleEarlyRequest("r1", new EarlyRequest(REQUEST, TERM - 2));
        assertThat(executedSenderIds).isEmpty();

        receiver.handleRequest("r1", REQUEST);
        assertThat(executedSenderIds).containsExactly("r1");
    }

    private void startExecuting(OptionalLong continuedTerm) {
        receiver.startExecuting(continuedTerm, (senderId, request) -> executedSenderIds.add(senderId));
    }
}
