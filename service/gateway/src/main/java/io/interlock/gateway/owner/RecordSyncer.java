package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.transport.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the records that are not durable to the {@link WriteAheadLog}, one batch at a time. A failed disk only delays that. */
final class RecordSyncer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSyncer.class);
    private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final StreamWriter writer;
    private final WriteAheadLog log;
    private final Executor diskExecutor;
    private boolean isBusy;
    private boolean hasFailed;

    RecordSyncer(EventLoop loop, StreamWriter writer, WriteAheadLog log, Executor diskExecutor) {
        this.loop = loop;
        this.writer = writer;
        this.log = log;
        this.diskExecutor = diskExecutor;
    }

    /** Call it on the event loop every few milliseconds. */
    void syncIfDue() {
        if (isBusy || writer.getDurableCount() == writer.getRecordCount()) {
            return;
        }
        isBusy = true;
        StreamBatch batch = writer.readRecords(writer.getDurableCount(), StreamUploader.MAX_BATCH_RECORDS);
        diskExecutor.execute(() -> {
            try {
                log.deleteCommittedFiles(writer.getCommittedCount());
                log.appendBatch(batch);
                writer.markSynced(batch.computeEndIndex());
                loop.execute(() -> finishSync(null));
            } catch (IOException exception) {
                loop.schedule(RETRY_DELAY_NS, () -> finishSync(exception));
            }
        });
    }

    /** Call it once the recovered batches are committed. */
    void deleteRecoveredFiles() {
        diskExecutor.execute(() -> {
            try {
                log.deleteRecoveredFiles();
            } catch (IOException exception) {
                LOGGER.warn("Cannot delete a committed file of the write-ahead log: {}", exception.toString());
            }
        });
    }

    private void finishSync(@Nullable IOException failure) {
        if (failure != null && !hasFailed) {
            LOGGER.error(
                    "Cannot write the write-ahead log, so events are acknowledged only once they are committed: {}",
                    failure.toString());
        }
        hasFailed = failure != null;
        isBusy = false;
    }
}
