package io.interlock.replica.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.format.FormatLevel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.replica.clock.ClockSynchronizer;
import io.interlock.replica.clock.LogTimeBounds;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The application of a replica that only stores the log. It decodes no entry. It may be the last survivor that heard a
 * leader, so it measures log time as any follower does, and gives that bound to the next leader.
 */
public final class LogOnlyVoter implements LogListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogOnlyVoter.class);
    private static final long DISK_CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    private final ReplicatedLog log;
    private final Supplier<DiskSpace> diskSpace;
    private final BiConsumer<String, Throwable> fatalErrorHandler;
    private final ClockSynchronizer clockSynchronizer;
    private @Nullable String leaderId;
    private boolean wasDiskLow;

    /** The size of the file system that holds the log. */
    public record DiskSpace(long usableBytes, long totalBytes) {
        /** Leaves room for votes, for a new segment at a restart, and for the entries until the next check. */
        private static final long RESERVED_BYTES = 256L << 20;

        private static final long MIN_ALARM_BYTES = 1L << 30;
        private static final long MAX_ALARM_BYTES = 20L << 30;

        boolean isLow() {
            return usableBytes < Math.clamp(totalBytes / 5, MIN_ALARM_BYTES, MAX_ALARM_BYTES);
        }

        boolean isFull() {
            return usableBytes < RESERVED_BYTES;
        }
    }

    private LogOnlyVoter(
            ReplicatedLog log,
            EventLoop loop,
            long processId,
            Supplier<DiskSpace> diskSpace,
            BiConsumer<String, Throwable> fatalErrorHandler) {
        this.log = log;
        this.diskSpace = diskSpace;
        this.fatalErrorHandler = fatalErrorHandler;
        clockSynchronizer = new ClockSynchronizer(
                loop,
                this::sendMessage,
                new LogTimeBounds(),
                () -> log.getStatus().listFullPeerIds(),
                processId);
    }

    /** Starts {@code log}, whose application loop is {@code loop}. {@code processId} must be random. */
    public static void start(
            ReplicatedLog log,
            EventLoop loop,
            long processId,
            Supplier<DiskSpace> diskSpace,
            BiConsumer<String, Throwable> fatalErrorHandler) {
        LogOnlyVoter voter = new LogOnlyVoter(log, loop, processId, diskSpace, fatalErrorHandler);
        loop.schedulePeriodically(ClockSynchronizer.PROBE_INTERVAL_NS, voter.clockSynchronizer::sendProbe);
        loop.schedulePeriodically(DISK_CHECK_INTERVAL_NS, voter::checkDisk);
        loop.execute(() -> log.start(voter));
    }

    @Override
    public void onCommit(long index, long term, byte[] payload) {}

    @Override
    public void onLeaderChange(long term, @Nullable String newLeaderId) {
        leaderId = newLeaderId;
        clockSynchronizer.changeLeader();
    }

    /** The log hands the leadership over by itself. */
    @Override
    public void onLeaderReady(long term) {}

    @Override
    public CompletableFuture<byte[]> takeSnapshot(long index) {
        return CompletableFuture.completedFuture(new byte[0]);
    }

    @Override
    public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
        return CompletableFuture.completedFuture(null);
    }

    /** Drops requests, which their senders repeat to the next leader. */
    @Override
    public void onMessage(String senderId, byte[] payload) {
        try {
            switch (BinaryCodec.decode(payload, PeerMessage.class)) {
                case PeerMessage.BoundRequest request -> clockSynchronizer.handleBoundRequest(senderId, request);
                case PeerMessage.ClockResponse response -> clockSynchronizer.handleResponse(response);
                default -> {}
            }
        } catch (InvalidInputException e) {
            LOGGER.warn("Dropped a message of replica {}: {}", senderId, e.getMessage());
        }
    }

    @Override
    public void onFatalError(String message, Throwable cause) {
        fatalErrorHandler.accept(message, cause);
    }

    private void checkDisk() {
        DiskSpace space = diskSpace.get();
        log.setStorageFull(space.isFull());
        if (space.isLow() && !wasDiskLow) {
            LOGGER.warn("Only {} MB of the disk are free", space.usableBytes() / 1_000_000);
        }
        wasDiskLow = space.isLow();
        if (leaderId != null) {
            sendMessage(leaderId, new PeerMessage.DiskReport(wasDiskLow));
        }
    }

    private void sendMessage(String receiverId, PeerMessage message) {
        log.sendMessage(receiverId, MessageCodec.encodeMessage(message, FormatLevel.NEWEST));
    }
}
