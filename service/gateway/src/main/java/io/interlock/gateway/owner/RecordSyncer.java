package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.transport.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the records that are not durable to the {@link WriteAheadLog}, one batch at a time. A failed or slow disk only delays that, and raises an alarm. */
final class RecordSyncer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSyncer.class);
    private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);
    private static final long SLOW_SYNC_SECONDS = 2;

    private final EventLoop loop;
    private final StreamWriter writer;
    private final WriteAheadLog log;
    private final Executor diskExecutor;
    private final GatewayAlarms alarms;
    private @Nullable Long syncStartNs;
    private boolean isAlarmRaised;

    /** Until a sync succeeds in time, an empty batch tests the disk. */
    private boolean isDiskProven;

    RecordSyncer(EventLoop loop, StreamWriter writer, WriteAheadLog log, Executor diskExecutor, GatewayAlarms alarms) {
        this.alarms = alarms;
        this.loop = loop;
        this.writer = writer;
        this.log = log;
        this.diskExecutor = diskExecutor;
    }

    /** Call it on the event loop every few milliseconds. */
    void syncIfDue() {
        long nowNs = loop.getMonotonicTimeNs();
        if (syncStartNs != null) {
            if (isSyncSlow(nowNs)) {
                raiseAlarm("a sync takes more than " + SLOW_SYNC_SECONDS + " s");
            }
            return;
        }
        if (isDiskProven && writer.getDurableCount() == writer.getRecordCount()) {
            return;
        }
        syncStartNs = nowNs;
        StreamBatch batch = writer.readRecords(writer.getDurableCount(), StreamUploader.MAX_BATCH_RECORDS);
        diskExecutor.execute(() -> {
            try {
                log.deleteCommittedFiles(writer.getCommittedCount());
                log.appendBatch(batch);
                writer.markSynced(batch.computeEndIndex());
                loop.execute(this::finishSync);
            } catch (IOException exception) {
                loop.execute(() -> raiseAlarm(String.valueOf(exception.getMessage())));
                loop.schedule(RETRY_DELAY_NS, () -> syncStartNs = null);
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

    void close() {
        diskExecutor.execute(() -> {
            try {
                log.close();
            } catch (IOException exception) {
                LOGGER.warn("Cannot close the write-ahead log: {}", exception.toString());
            }
        });
    }

    private boolean isSyncSlow(long nowNs) {
        return syncStartNs != null && nowNs - syncStartNs > SECONDS.toNanos(SLOW_SYNC_SECONDS);
    }

    private void finishSync() {
        isDiskProven = !isSyncSlow(loop.getMonotonicTimeNs());
        syncStartNs = null;
        if (isDiskProven && isAlarmRaised) {
            isAlarmRaised = false;
            alarms.setGatewayCondition(AlarmCode.GATEWAY_DISK_FAILED, null);
        }
    }

    private void raiseAlarm(String cause) {
        isDiskProven = false;
        if (!isAlarmRaised) {
            isAlarmRaised = true;
            String message = "A gateway cannot write its dataDirectory (" + cause
                    + "). It acknowledges events only once they are committed, so it closes its IEC 104 connections while it has no leader.";
            LOGGER.error("{}", message);
            alarms.setGatewayCondition(AlarmCode.GATEWAY_DISK_FAILED, message);
        }
    }
}
