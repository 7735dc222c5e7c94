package io.interlock.simulator.station;

import io.interlock.simulator.link.GridToHost.Conditions;
import io.interlock.transport.Connection;
import io.interlock.transport.Identity;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the silence and lag of a station to what it sends on one connection. Held frames are delivered in order when
 * the fault ends, as after a network outage. If they exceed the limit, the connection is closed then instead. The owner
 * calls {@link #close} when the underlying connection closes.
 */
public final class ImpairedConnection implements Connection {
    private static final int MAX_HELD_BYTES = 4 << 20;
    private static final long POLL_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Station station;
    private final Connection connection;
    private final Queue<HeldFrame> heldFrames = new ArrayDeque<>();
    private int heldBytes;
    private boolean hasOverflowed;
    private boolean isClosed;

    private record HeldFrame(long sendTimeNs, byte[] payload, Runnable sentListener) {}

    public ImpairedConnection(Station station, Connection connection) {
        this.station = station;
        this.connection = connection;
    }

    @Override
    public void send(byte[] payload) {
        send(payload, () -> {});
    }

    /** Sends {@code payload}, and runs {@code sentListener} when it leaves the station. */
    public void send(byte[] payload, Runnable sentListener) {
        if (isClosed || hasOverflowed) {
            return;
        }
        Conditions conditions = station.getConditions();
        if (heldFrames.isEmpty() && !conditions.silent() && conditions.lagMs() == 0) {
            connection.send(payload);
            sentListener.run();
            return;
        }
        if (heldFrames.isEmpty()) {
            station.getLoop().execute(this::releaseFrames);
        }
        heldFrames.add(new HeldFrame(station.getLoop().getMonotonicTimeNs(), payload, sentListener));
        heldBytes += payload.length;
        hasOverflowed = heldBytes > MAX_HELD_BYTES;
    }

    @Override
    public @Nullable Identity getPeer() {
        return connection.getPeer();
    }

    @Override
    public boolean isWritable() {
        return connection.isWritable();
    }

    @Override
    public void setReading(boolean isReading) {
        connection.setReading(isReading);
    }

    @Override
    public void close(String reason) {
        isClosed = true;
        heldFrames.clear();
        connection.close(reason);
    }

    private void releaseFrames() {
        Conditions conditions = station.getConditions();
        if (hasOverflowed && !conditions.silent()) {
            close("the backlog exceeded " + MAX_HELD_BYTES + " bytes");
        }
        long dueSendTimeNs = station.getLoop().getMonotonicTimeNs() - TimeUnit.MILLISECONDS.toNanos(conditions.lagMs());
        for (HeldFrame frame = heldFrames.peek(); frame != null; frame = heldFrames.peek()) {
            long remainingNs = conditions.silent() ? POLL_PERIOD_NS : frame.sendTimeNs() - dueSendTimeNs;
            if (remainingNs > 0) {
                station.getLoop().schedule(Math.min(remainingNs, POLL_PERIOD_NS), this::releaseFrames);
                return;
            }
            heldFrames.remove();
            heldBytes -= frame.payload().length;
            connection.send(frame.payload());
            frame.sentListener().run();
        }
    }
}
