package io.interlock.server.http.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadParserTest {
    private final Queue<Runnable> workerQueue = new ArrayDeque<>();
    private final UploadParser parser = new UploadParser(workerQueue::add);

    @Test
    void givesEachUserOneWorkerAndABoundedBacklog() {
        var backlog = IntStream.range(0, 256)
                .mapToObj(index -> parser.submitTask("alice", () -> 100 / index))
                .toList();
        assertThatThrownBy(() -> parser.submitTask("alice", () -> 0).join()).hasMessageContaining("256 uploads");
        var other = parser.submitTask("bob", () -> 7);
        assertThat(workerQueue).hasSize(2);

        workerQueue.remove().run();
        workerQueue.remove().run();
        assertThat(backlog.getFirst()).isCompletedExceptionally();
        assertThat(other).isCompletedWithValue(7);

        while (!workerQueue.isEmpty()) {
            workerQueue.remove().run();
        }
        assertThat(backlog.getLast()).isCompletedWithValue(0);
        assertThat(parser.submitTask("alice", () -> 0)).isNotDone();
    }
}
