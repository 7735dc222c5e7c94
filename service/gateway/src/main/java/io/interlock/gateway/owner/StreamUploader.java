package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.LogClock;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Sends the records and marks of a {@link StreamWriter} to the leader until they are committed, and behind them those of
 * earlier processes. Each commit renews the gateway's lease. It runs on the uplink's event loop.
 */
final class StreamUploader {
    static final int MAX_BATCH_RECORDS = 4096;
    static final long LEASE_NS = SECONDS.toNanos(2);

    private static final int MAX_UPLOADS_IN_FLIGHT = 8;

    /** Marks alone wait this long, because every upload costs the replicas a log entry. */
    private static final long MARK_INTERVAL_NS = MILLISECONDS.toNanos(25);

    private static final long LEASE_RENEWAL_INTERVAL_NS = MILLISECONDS.toNanos(400);

    /** A leader that is about to change its catalog ignores uploads. One that commits any is only slow, and resends would slow it further. */
    private static final long RESEND_TIMEOUT_NS = SECONDS.toNanos(1);

    private final LeaderChannel leader;
    private final Supplier<ClusterView> cluster;
    private final InstantSource wallClock;
    private final StreamWriter writer;
    private final Deque<StreamBatch> recoveredBatches;
    private final Runnable recoveryListener;
    private final NavigableMap<Long, Upload> uploadsById = new TreeMap<>();
    private long nextUploadId;

    /** The uploads before it were sent before the last {@link #rewind}. */
    private long firstCurrentUploadId;

    private long nextIndex;
    private long lastSendNs;
    private long lastCommitNs;
    private volatile long leaseEndNs;

    private record Upload(StreamBatch batch, long sendTimeNs, boolean isRecovered) {}

    /** {@code recoveryListener} runs once all {@code recoveredBatches} are committed. */
    StreamUploader(
            LeaderChannel leader,
            Supplier<ClusterView> cluster,
            InstantSource wallClock,
            StreamWriter writer,
            List<StreamBatch> recoveredBatches,
            Runnable recoveryListener) {
        this.leader = leader;
        this.cluster = cluster;
        this.wallClock = wallClock;
        this.writer = writer;
        this.recoveredBatches = new ArrayDeque<>(recoveredBatches);
        this.recoveryListener = recoveryListener;
        leaseEndNs = leader.getLoop().getMonotonicTimeNs();
        lastSendNs = leaseEndNs - LEASE_RENEWAL_INTERVAL_NS;
        lastCommitNs = leaseEndNs;
    }

    /** Returns true if no grant that this gateway has not received can be older than {@link #LEASE_NS}. Thread-safe. */
    boolean hasLease(long nowNs) {
        return nowNs - leaseEndNs < 0;
    }

    boolean hasRecoveredBatches() {
        return !recoveredBatches.isEmpty();
    }

    void handleNewLeader() {
        uploadsById.clear();
        rewind();
    }

    void handleCommit(long uploadId) {
        Upload upload = uploadsById.get(uploadId);
        if (upload == null) {
            return;
        }
        uploadsById.headMap(uploadId, true).clear();
        leaseEndNs = upload.sendTimeNs() + LEASE_NS;
        lastCommitNs = leader.getLoop().getMonotonicTimeNs();
        if (!upload.isRecovered()) {
            writer.markCommitted(upload.batch().computeEndIndex());
        } else if (upload.batch().equals(recoveredBatches.peekFirst())) {
            recoveredBatches.removeFirst();
            if (recoveredBatches.isEmpty()) {
                recoveryListener.run();
            }
        }
    }

    /** Call it every few milliseconds. */
    void uploadIfDue() {
        LogClock clock = leader.findSynchronizedClock();
        if (clock == null || !leader.canSend(GatewayToReplica.StreamUpload.class)) {
            return;
        }
        long nowNs = leader.getLoop().getMonotonicTimeNs();
        Map.Entry<Long, Upload> oldest = uploadsById.ceilingEntry(firstCurrentUploadId);
        if (oldest != null
                && nowNs - oldest.getValue().sendTimeNs() > RESEND_TIMEOUT_NS
                && nowNs - lastCommitNs > RESEND_TIMEOUT_NS) {
            rewind();
        }
        while (getCurrentUploads().size() < MAX_UPLOADS_IN_FLIGHT && isUploadDue(nowNs)) {
            uploadRecords(clock, nowNs);
        }
        if (!recoveredBatches.isEmpty()
                && getCurrentUploads().size() < MAX_UPLOADS_IN_FLIGHT
                && getCurrentUploads().stream().noneMatch(Upload::isRecovered)) {
            sendUpload(clock, new Upload(recoveredBatches.getFirst(), nowNs, true), List.of());
        }
    }

    private boolean isUploadDue(long nowNs) {
        return nextIndex < writer.getRecordCount()
                || nowNs - lastSendNs >= (writer.hasUnsentMark() ? MARK_INTERVAL_NS : LEASE_RENEWAL_INTERVAL_NS);
    }

    private void uploadRecords(LogClock clock, long nowNs) {
        StreamBatch batch = writer.readRecords(nextIndex, MAX_BATCH_RECORDS);
        nextIndex = batch.computeEndIndex();
        lastSendNs = nowNs;
        // A stream's clock is the gateway's own, so it is known now, however old the readings are.
        List<StreamBatch.Mark> marks = writer.drainMarks(nextIndex).stream()
                .map(mark -> new StreamBatch.Mark(
                        mark.station(),
                        mark.streamId(),
                        new Watermark(
                                clock.getTerm(),
                                clock.toLogTimeMs(mark.freshAtNs()),
                                mark.stationClockMs(),
                                clock.getLatestLogTimeMs()),
                        mark.hasReadings(),
                        mark.eventsCompleteNs() == null ? null : clock.toLogTimeMs(mark.eventsCompleteNs())))
                .toList();
        sendUpload(clock, new Upload(batch, nowNs, false), marks);
    }

    private void sendUpload(LogClock clock, Upload upload, List<StreamBatch.Mark> marks) {
        StreamBatch batch = upload.batch();
        uploadsById.put(nextUploadId, upload);
        boolean hasEarlierRecords = !upload.isRecovered() && batch.firstIndex() > writer.getCommittedCount();
        leader.sendToLeader(new GatewayToReplica.StreamUpload(
                clock.getTerm(),
                cluster.get().catalogId(),
                nextUploadId++,
                new StreamBatch(batch.runId(), batch.firstIndex(), batch.records(), marks, wallClock.millis()),
                hasEarlierRecords));
    }

    private Collection<Upload> getCurrentUploads() {
        return uploadsById.tailMap(firstCurrentUploadId).values();
    }

    /** Earlier uploads stay in the table, because their commit may only be slow. */
    private void rewind() {
        uploadsById.headMap(nextUploadId - 8L * MAX_UPLOADS_IN_FLIGHT).clear();
        firstCurrentUploadId = nextUploadId;
        nextIndex = writer.getCommittedCount();
        lastSendNs = leader.getLoop().getMonotonicTimeNs() - LEASE_RENEWAL_INTERVAL_NS;
        writer.resendMarks();
    }
}
