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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplicationDriverTest {
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final List<Long> appliedIndexes = new ArrayList<>();
    private final List<Long> snapshotIndexes = new ArrayList<>();
    private long nowNs;

    private final LogListener listener = (LogListener) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {LogListener.class}, (proxy, method, arguments) -> {
                if (method.isDefault()) {
                    return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                if (method.getName().equals("takeSnapshot")) {
                    return CompletableFuture.completedFuture(new byte[1_000_000]);
                }
                assertThat(method.getName()).isEqualTo("onCommit");
                return appliedIndexes.add((Long) arguments[0]);
            });
    private final ApplicationDriver driver = new ApplicationDriver(
            loop::add,
            () -> nowNs,
            listener,
            new FailureHandler((message, cause) -> {
                throw new AssertionError(message, cause);
            }),
            (snapshot, callback) -> {
                snapshotIndexes.add(snapshot.index());
                callback.run();
            });

    /** Entries have 0.5 MB. The first snapshot, of 1 MB, allows an early one after 5 s. */
    @ParameterizedTest
    @CsvSource({"10, 26", "500, 10", "5000, 5"})
    void takesSnapshotsAfterFewerBytesIfTheLogGrowsSlowly(long entryIntervalMs, long expectedEntryCount) {
        for (long index = 1; snapshotIndexes.size() < 2; index++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(entryIntervalMs);
            driver.deliverEntries(createEntries(index, index, 500_000));
            runLoop();
        }

        assertThat(snapshotIndexes.getLast() - snapshotIndexes.getFirst()).isEqualTo(expectedEntryCount);
    }

    @Test
    void yieldsTheLoopDuringALongReplayAndKeepsTheOrder() {
        driver.deliverEntries(createEntries(1, 1_000, 1));
        driver.deliverEntries(createEntries(1_001, 1_002, 1));
        loop.add(() -> assertThat(appliedIndexes).hasSizeBetween(1, 999));
        runLoop();

        assertThat(appliedIndexes)
                .isEqualTo(LongStream.rangeClosed(1, 1_002).boxed().toList());
        assertThat(driver.getBacklogBytes()).isZero();
    }

    private void runLoop() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
    }

    private static List<CommittedEntry> createEntries(long firstIndex, long lastIndex, int payloadBytes) {
        Operation data = new Operation.Data(new byte[payloadBytes], true);
        return LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> new CommittedEntry(new Entry(index, 1, data), Snapshot.EMPTY.cluster(), false))
                .toList();
    }
}
