package io.interlock.benchmarks.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.protocol.station.GatewayMessage;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.SwitchState;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** An open-loop source of updates. All its frames have the same size, so a sequence number gives the scheduled send time. */
final class LoadStation implements ConnectionHandler {
    static final int FRAMES_PER_SECOND = 10;
    private static final long FRAME_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / FRAMES_PER_SECOND;

    private final EventLoop loop;
    private final StationPoints points;
    private final int updatesPerFrame;
    private final double changeProbability;
    private final SplittableRandom random;
    private final BitSet isClosed = new BitSet();
    private final LongAdder changeCount = new LongAdder();
    private @Nullable Connection connection;
    private volatile long firstFrameNs;
    private long sequence;

    LoadStation(EventLoop loop, StationPoints points, int updatesPerFrame, double changeProbability) {
        this.loop = loop;
        this.points = points;
        this.updatesPerFrame = updatesPerFrame;
        this.changeProbability = changeProbability;
        random = new SplittableRandom(points.station().hashCode());
    }

    void startSending(int durationSeconds) {
        firstFrameNs = loop.getMonotonicTimeNs() + random.nextLong(FRAME_INTERVAL_NS);
        scheduleFrame(durationSeconds * FRAMES_PER_SECOND);
    }

    long getScheduledTimeNs(long eventSequence) {
        return firstFrameNs + (eventSequence - 1) / updatesPerFrame * FRAME_INTERVAL_NS;
    }

    long getChangeCount() {
        return changeCount.sum();
    }

    int getUpdatesPerSecond() {
        return updatesPerFrame * FRAMES_PER_SECOND;
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
    }

    @Override
    public void onFrame(byte[] payload) {
        GatewayMessage message;
        try {
            message = GatewayMessage.parseFrom(payload);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
        if (message.hasSubscribe()) {
            Snapshot.Builder snapshot =
                    Snapshot.newBuilder().setIncarnation(message.getSubscribe().getIncarnation());
            points.switches()
                    .forEach(id -> snapshot.addPoints(
                            Point.newBuilder().setId(id).setValue(SwitchState.SWITCH_STATE_OPEN_VALUE)));
            sendMessage(StationMessage.newBuilder().setSnapshot(snapshot));
        } else if (message.hasProbe()) {
            sendMessage(StationMessage.newBuilder()
                    .setEcho(ProbeEcho.newBuilder()
                            .setProbeId(message.getProbe().getId())
                            .setSequence(sequence)));
        }
    }

    @Override
    public void onClose(String reason) {
        throw new IllegalStateException("the link of station " + points.station() + " closed: " + reason);
    }

    private void scheduleFrame(int remainingFrameCount) {
        if (remainingFrameCount > 0) {
            loop.schedule(getScheduledTimeNs(sequence + 1) - loop.getMonotonicTimeNs(), () -> {
                sendUpdates();
                scheduleFrame(remainingFrameCount - 1);
            });
        }
    }

    private void sendUpdates() {
        PointUpdates.Builder updates = PointUpdates.newBuilder().setFirstSequence(sequence + 1);
        for (int count = 0; count < updatesPerFrame; count++) {
            int index = random.nextInt(points.switches().size());
            if (random.nextDouble() < changeProbability) {
                isClosed.flip(index);
                changeCount.increment();
            }
            updates.addPointIndices(index)
                    .addValues(
                            isClosed.get(index)
                                    ? SwitchState.SWITCH_STATE_CLOSED_VALUE
                                    : SwitchState.SWITCH_STATE_OPEN_VALUE);
        }
        sequence += updatesPerFrame;
        sendMessage(StationMessage.newBuilder().setUpdates(updates));
    }

    private void sendMessage(StationMessage.Builder message) {
        Objects.requireNonNull(connection).send(message.build().toByteArray());
    }
}
