package io.interlock.replica.node;

import static io.interlock.replica.node.ReplyBatcher.INTERVAL_NS;
import static io.interlock.replica.node.ReplyBatcher.MAX_DIRECT_REPLIES_PER_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyBatcherTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<Runnable> batches = new ArrayList<>();
    private final ReplyBatcher batcher = new ReplyBatcher(world.startProcess("state"), batches::add);
    private int deliveredCount;

    @Test
    void handsOverTheRepliesBeyondTheDirectRateInOneTask() {
        deliverReplies(MAX_DIRECT_REPLIES_PER_INTERVAL + 10);
        assertThat(deliveredCount).isEqualTo(MAX_DIRECT_REPLIES_PER_INTERVAL);

        world.runFor(INTERVAL_NS / 10);
        assertThat(batches).hasSize(1);
        batches.getFirst().run();

        assertThat(deliveredCount).isEqualTo(MAX_DIRECT_REPLIES_PER_INTERVAL + 10);
    }

    @Test
    void deliversDirectlyAgainAfterAnIntervalWithFewReplies() {
        deliverReplies(MAX_DIRECT_REPLIES_PER_INTERVAL + 1);
        world.runFor(INTERVAL_NS + INTERVAL_NS / 10);
        deliverReplies(1);
        assertThat(deliveredCount).isEqualTo(MAX_DIRECT_REPLIES_PER_INTERVAL);

        world.runFor(INTERVAL_NS + INTERVAL_NS / 10);
        deliverReplies(1);

        assertThat(deliveredCount).isEqualTo(MAX_DIRECT_REPLIES_PER_INTERVAL + 1);
    }

    private void deliverReplies(int count) {
        for (int index = 0; index < count; index++) {
            batcher.deliverReply(() -> deliveredCount++);
        }
    }
}
