package io.interlock.transport.simulation;

import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** A process in a {@link SimulatedWorld}. It serves as every event loop and executor of that process. */
public final class SimulatedProcess implements EventLoop {
    private final SimulatedWorld world;
    private final String host;
    private long clockOriginNs;
    private final Queue<Runnable> readyTasks = new ArrayDeque<>();
    final Set<SimulatedConnection> connections = new LinkedHashSet<>();

    private boolean isPaused;
    private boolean isAlive = true;

    SimulatedProcess(SimulatedWorld world, String host, long clockOriginNs) {
        this.world = world;
        this.host = host;
        this.clockOriginNs = clockOriginNs;
    }

    public String getHost() {
        return host;
    }

    public boolean isAlive() {
        return isAlive;
    }

    /** Returns a network whose connections prove {@code identity}; null stands for a network without TLS. */
    public Network createNetwork(Identity identity) {
        return new SimulatedNetwork(world, this, identity);
    }

    /** Advances the clock of this process alone, as if the running task had computed for {@code durationNs}. */
    public void advanceClock(long durationNs) {
        clockOriginNs += durationNs;
    }

    /** Stops running tasks while the clock advances, as SIGSTOP does. */
    public void pause() {
        isPaused = true;
    }

    public void resume() {
        isPaused = false;
        execute(() -> {});
    }

    /** Ends the process as SIGKILL does: peers see its connections close. */
    public void kill() {
        isAlive = false;
        List.copyOf(connections).forEach(connection -> connection.close("killed"));
    }

    /** Ends the process as a power cut does: its peers are not notified. */
    public void powerOff() {
        isAlive = false;
    }

    @Override
    public long getMonotonicTimeNs() {
        return clockOriginNs + world.getTimeNs();
    }

    @Override
    public void execute(Runnable task) {
        world.schedule(0, () -> runTask(task));
    }

    @Override
    public Cancellable schedule(long delayNs, Runnable task) {
        return new Timer(delayNs, false, task).start();
    }

    @Override
    public Cancellable schedulePeriodically(long periodNs, Runnable task) {
        return new Timer(periodNs, true, task).start();
    }

    void runTask(Runnable task) {
        if (isAlive) {
            readyTasks.add(task);
        }
        while (isAlive && !isPaused && !readyTasks.isEmpty()) {
            readyTasks.remove().run();
        }
    }

    private final class Timer implements Cancellable {
        private final long delayNs;
        private final boolean isPeriodic;
        private final Runnable task;
        private boolean isCancelled;

        Timer(long delayNs, boolean isPeriodic, Runnable task) {
            this.delayNs = delayNs;
            this.isPeriodic = isPeriodic;
            this.task = task;
        }

        Timer start() {
            world.schedule(delayNs, () -> runTask(this::expire));
            return this;
        }

        private void expire() {
            if (!isCancelled) {
                task.run();
                if (isPeriodic) {
                    start();
                }
            }
        }

        @Override
        public void cancel() {
            isCancelled = true;
        }
    }
}
