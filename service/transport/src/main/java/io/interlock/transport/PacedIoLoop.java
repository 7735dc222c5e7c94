package io.interlock.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.locks.LockSupport;

/** Netty's selector loop, with a minimum time between two polls while it has no queued task. */
final class PacedIoLoop extends SingleThreadIoEventLoop {
    /** Netty's default lets queued tasks run for a second before it polls the sockets. */
    private static final long TASK_QUANTUM_MS = 1;

    private final long pollIntervalNs;
    private long lastPollNs = System.nanoTime();

    PacedIoLoop(String threadName, long pollIntervalNs) {
        super(
                null,
                new DefaultThreadFactory(threadName, true),
                SocketTransport.SELECTED.ioHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MS);
        this.pollIntervalNs = pollIntervalNs;
    }

    @Override
    protected int runIo() {
        if (pollIntervalNs > 0 && !hasTasks()) {
            LockSupport.parkNanos(lastPollNs + pollIntervalNs - System.nanoTime());
            lastPollNs = System.nanoTime();
        }
        return super.runIo();
    }
}
