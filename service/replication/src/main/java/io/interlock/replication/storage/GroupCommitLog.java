package io.interlock.replication.storage;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking front of {@link LogWriter} on the consensus loop. Records collect in one batch while the previous
 * batch is being synced, so a slow disk delays acknowledgements but never heartbeats.
 */
public final class GroupCommitLog {
    private final LogWriter writer;
    private final Executor consensusLoop;
    private final Executor logExecutor;
    private final Executor backgroundExecutor;
    private final Consumer<Throwable> failureHandler;
    private final AtomicBoolean isPreparingSpare = new AtomicBoolean();

    private HardState hardState;
    private WriteBatch openBatch = new WriteBatch();
    private List<Runnable> openBatchCallbacks = new ArrayList<>();
    /** The callbacks of the batch that is being written, or null if the writer is idle. */
    private @Nullable List<Runnable> writingBatchCallbacks;

    private int unsyncedHardStateCount;
    private int writeDurationTicks;

    public GroupCommitLog(
            LogWriter writer,
            HardState hardState,
            Executor consensusLoop,
            Executor logExecutor,
            Executor backgroundExecutor,
            Consumer<Throwable> failureHandler) {
        this.writer = writer;
        this.hardState = hardState;
        this.consensusLoop = consensusLoop;
        this.logExecutor = logExecutor;
        this.backgroundExecutor = backgroundExecutor;
        this.failureHandler = failureHandler;
    }

    public void appendEntry(Entry entry) {
        openBatch.addEntry(entry);
    }

    /** Discards the entries at and after {@code index}. */
    public void truncateEntries(long index) {
        openBatch.addTruncation(index);
    }

    public void setHardState(HardState newState) {
        hardState = newState;
        openBatch.addHardState(newState);
        unsyncedHardStateCount++;
        runWhenDurable(() -> unsyncedHardStateCount--);
    }

    public HardState getHardState() {
        return hardState;
    }

    public boolean isHardStateDurable() {
        return unsyncedHardStateCount == 0;
    }

    public long getQueuedBytes() {
        return openBatch.getEntryBytes();
    }

    /** Runs {@code callback} once all records so far are durable, at once if they are. Callbacks keep their order. */
    public void runWhenDurable(Runnable callback) {
        if (!openBatch.isEmpty()) {
            openBatchCallbacks.add(callback);
        } else if (writingBatchCallbacks != null) {
            writingBatchCallbacks.add(callback);
        } else {
            callback.run();
        }
    }

    /** Starts writing the open batch, unless it is empty or the writer is busy. */
    public void startWrite() {
        if (writingBatchCallbacks != null || openBatch.isEmpty()) {
            return;
        }
        WriteBatch batch = openBatch;
        List<Runnable> callbacks = openBatchCallbacks;
        writingBatchCallbacks = callbacks;
        openBatch = new WriteBatch();
        openBatchCallbacks = new ArrayList<>();
        StorageTask.submit(logExecutor, failureHandler, () -> {
            writer.writeBatch(batch);
            consensusLoop.execute(() -> completeWrite(callbacks));
            prepareSpareIfNeeded();
        });
    }

    /** Fails a write that lasts longer than {@code timeoutTicks} calls, because its callbacks would accumulate. */
    public void checkWriteTimeout(int timeoutTicks) {
        if (writingBatchCallbacks != null && ++writeDurationTicks > timeoutTicks) {
            failureHandler.accept(new IOException("a sync of the log timed out"));
        }
    }

    private void completeWrite(List<Runnable> callbacks) {
        writeDurationTicks = 0;
        writingBatchCallbacks = null;
        startWrite();
        callbacks.forEach(Runnable::run);
    }

    private void prepareSpareIfNeeded() {
        if (writer.needsSpareSegment() && isPreparingSpare.compareAndSet(false, true)) {
            StorageTask.submit(backgroundExecutor, failureHandler, () -> {
                writer.prepareSpareSegment();
                isPreparingSpare.set(false);
            });
        }
    }
}
