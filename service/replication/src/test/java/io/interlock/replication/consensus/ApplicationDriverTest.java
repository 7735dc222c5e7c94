package io.interlock.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.LogListener;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.raft.CommittedEntry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ApplicationDriverTest {
    @Test
    void yieldsTheLoopDuringALongReplayAndKeepsTheOrder() {
        Queue<Runnable> loop = new ArrayDeque<>();
        List<Long> appliedIndexes = new ArrayList<>();
        LogListener listener = (LogListener) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LogListener.class}, (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    assertThat(method.getName()).isEqualTo("onCommit");
                    return appliedIndexes.add((Long) arguments[0]);
                });
        FailureHandler failures = new FailureHandler((message, cause) -> {
            throw new AssertionError(message, cause);
        });
        ApplicationDriver driver = new ApplicationDriver(loop::add, listener, failures, (snapshot, callback) -> {});

        driver.deliverEntries(createEntries(1, 1_000));
        driver.deliverEntries(createEntries(1_001, 1_002));
        loop.add(() -> assertThat(appliedIndexes).hasSizeBetween(1, 999));
        while (!loop.isEmpty()) {
            loop.remove().run();
        }

        assertThat(appliedIndexes)
                .isEqualTo(LongStream.rangeClosed(1, 1_002).boxed().toList());
        assertThat(driver.getBacklogBytes()).isZero();
    }

    private static List<CommittedEntry> createEntries(long firstIndex, long lastIndex) {
        Operation data = Operation.Data.splitPayload(new byte[1]).getFirst();
        return LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> new CommittedEntry(new Entry(index, 1, data), Snapshot.EMPTY.cluster(), false))
                .toList();
    }
}
