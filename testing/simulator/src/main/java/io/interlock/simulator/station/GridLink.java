package io.interlock.simulator.station;

import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.simulator.link.HostToGrid;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The sending side of one connection to the grid, shared by the stations of a host. */
final class GridLink {
    /** Tasks that arrive within this time share one round trip. */
    private static final long BARRIER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int MAX_WAITING_TASKS = 100_000;

    private final EventLoop loop;
    private final Connection connection;
    private List<Runnable> tasksForNextBarrier = new ArrayList<>();
    private List<Runnable> tasksForSentBarrier = List.of();
    private long sentUpdateCount;

    GridLink(EventLoop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    void send(HostToGrid message) {
        connection.send(BinaryCodec.encode(message));
    }

    void countSentUpdates(int updateCount) {
        sentUpdateCount += updateCount;
    }

    void replyToBarrier() {
        send(new HostToGrid.BarrierReply(sentUpdateCount));
        sentUpdateCount = 0;
    }

    void runAfterBarrier(Runnable task) {
        if (tasksForNextBarrier.size() >= MAX_WAITING_TASKS) {
            connection.close("the grid process has not answered " + MAX_WAITING_TASKS + " barriers");
            return;
        }
        tasksForNextBarrier.add(task);
        if (tasksForNextBarrier.size() == 1 && tasksForSentBarrier.isEmpty()) {
            loop.schedule(BARRIER_DELAY_NS, this::sendBarrier);
        }
    }

    void onBarrierReply() {
        List<Runnable> tasks = tasksForSentBarrier;
        tasksForSentBarrier = List.of();
        if (!tasksForNextBarrier.isEmpty()) {
            loop.schedule(BARRIER_DELAY_NS, this::sendBarrier);
        }
        tasks.forEach(Runnable::run);
    }

    private void sendBarrier() {
        tasksForSentBarrier = tasksForNextBarrier;
        tasksForNextBarrier = new ArrayList<>();
        send(new HostToGrid.Barrier());
    }
}
