package io.interlock.transport.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;

/**
 * A seeded, single-threaded scheduler with a virtual clock and network. The same seed gives the same execution. An
 * exception from any task propagates to the caller of {@link #runFor} or {@link #runUntil}.
 */
public final class SimulatedWorld {
    private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

    private record Retransmission(long sinceNs, Runnable task) {}

    private record Event(long timeNs, long sequence, Runnable task) {}

    private record Route(String fromHost, String toHost) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
    private final Set<Route> blockedRoutes = new HashSet<>();
    private final List<Retransmission> retransmissions = new ArrayList<>();
    private final List<RuntimeException> frameErrors = new ArrayList<>();
    private final SplittableRandom random;
    final Map<String, SimulatedNetwork.Listener> listeners = new HashMap<>();

    private final Map<Route, Long> busyUntilNsByRoute = new HashMap<>();
    private long nsPerByte;
    private long timeNs;
    private long eventCount;
    private long minLatencyNs = 50_000;
    private long maxLatencyNs = 500_000;
    private ToLongBiFunction<String, String> routeDelayNs = (fromHost, toHost) -> 0;

    public SimulatedWorld(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns true time since the start, which no simulated process can read. */
    public long getTimeNs() {
        return timeNs;
    }

    /** Returns the number of events scheduled so far, a cheap fingerprint of the execution. */
    public long getEventCount() {
        return eventCount;
    }

    /** Returns a new generator derived from the seed. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    /** Starts a process with its own clock origin. Partitions name {@code host}, and so outlast a restart. */
    public SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(this, host, random.nextLong(-(1L << 50), 1L << 50));
    }

    /** Sets the range of the one-way network delay. */
    public void setLatency(long minNs, long maxNs) {
        minLatencyNs = minNs;
        maxLatencyNs = maxNs;
    }

    /** Sets a further one-way delay of frames, as a function of the sending and the receiving host. */
    public void setRouteDelay(ToLongBiFunction<String, String> delayNs) {
        routeDelayNs = delayNs;
    }

    /** Limits each direction between two hosts, for all of their connections together. */
    public void setBandwidth(long bitsPerSecond) {
        nsPerByte = 8_000_000_000L / bitsPerSecond;
    }

    /** Holds everything sent in one direction, as TCP does, until {@link #heal}. Connection attempts time out. */
    public void block(String fromHost, String toHost) {
        blockedRoutes.add(new Route(fromHost, toHost));
    }

    public void partition(String firstHost, String secondHost) {
        block(firstHost, secondHost);
        block(secondHost, firstHost);
    }

    /** Ends all partitions, and delivers the held frames at once. */
    public void heal() {
        healPartitions(heldNs -> 0);
    }

    /** Ends all partitions. A connection with held frames stays stalled until TCP's next retransmission. */
    public void healWithBackoff() {
        healPartitions(SimulatedWorld::computeBackoffNs);
    }

    private void healPartitions(LongUnaryOperator delayByHeldNs) {
        blockedRoutes.clear();
        retransmissions.forEach(
                held -> schedule(drawLatencyNs() + delayByHeldNs.applyAsLong(timeNs - held.sinceNs()), held.task()));
        retransmissions.clear();
    }

    private static long computeBackoffNs(long heldNs) {
        long retransmissionNs = 0;
        while (retransmissionNs < heldNs) {
            retransmissionNs = 2 * retransmissionNs + MIN_RETRANSMISSION_TIMEOUT_NS;
        }
        return retransmissionNs - heldNs;
    }

    /** Returns the exceptions from frame handlers. Each closed its connection, as on a real network. */
    public List<RuntimeException> getFrameErrors() {
        return frameErrors;
    }

    /** Schedules {@code task} outside any process. */
    public void schedule(long delayNs, Runnable task) {
        events.add(new Event(timeNs + Math.max(0, delayNs), eventCount++, task));
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Runs until {@code condition} holds, and returns false if {@code timeoutNs} of virtual time passes first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
        long deadlineNs = timeNs + timeoutNs;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeNs() > deadlineNs) {
                timeNs = deadlineNs;
                return false;
            }
            Event event = events.remove();
            timeNs = event.timeNs();
            event.task().run();
        }
        return true;
    }

    long drawLatencyNs() {
        return random.nextLong(minLatencyNs, maxLatencyNs + 1);
    }

    long getRouteDelayNs(SimulatedProcess sender, SimulatedProcess receiver) {
        return routeDelayNs.applyAsLong(sender.getHost(), receiver.getHost());
    }

    long computeTransmissionNs(int byteCount) {
        return byteCount * nsPerByte;
    }

    /** Queues {@code byteCount} bytes on the route, and returns the time until they are transmitted. */
    long reserveTransmissionNs(SimulatedProcess sender, SimulatedProcess receiver, int byteCount) {
        if (nsPerByte == 0) {
            return 0;
        }
        Route route = new Route(sender.getHost(), receiver.getHost());
        long endNs = Math.max(timeNs, busyUntilNsByRoute.getOrDefault(route, 0L)) + computeTransmissionNs(byteCount);
        busyUntilNsByRoute.put(route, endNs);
        return endNs - timeNs;
    }

    boolean isBlocked(SimulatedProcess sender, SimulatedProcess receiver) {
        return !blockedRoutes.isEmpty() && blockedRoutes.contains(new Route(sender.getHost(), receiver.getHost()));
    }

    void runAfterHealing(Runnable task) {
        retransmissions.add(new Retransmission(timeNs, task));
    }
}
