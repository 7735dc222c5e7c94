package io.interlock.simulator.rtu;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.transport.EventLoop;

/** One direction of a slow line that all connections of a station share. Each frame is one TCP segment. */
final class SerialLine {
    private static final long BASE_BITS_PER_SECOND = 9600;

    /** The base rate cannot keep more points fresh, so a larger station gets a proportionally faster line. */
    private static final int BASE_POINT_COUNT = 110;

    /** The IP and TCP headers, and the start and length octets. The simulator's own TLS is not counted. */
    private static final int HEADER_BYTES = 42;

    private final EventLoop loop;
    private final long bitsPerSecond;
    private long idleAtNs;

    SerialLine(EventLoop loop, int pointCount) {
        bitsPerSecond = BASE_BITS_PER_SECOND * Math.max(pointCount, BASE_POINT_COUNT) / BASE_POINT_COUNT;
        this.loop = loop;
        idleAtNs = loop.getMonotonicTimeNs();
    }

    /** Runs {@code delivery} when {@code frame} and all earlier ones have been transmitted. */
    void transmitFrame(byte[] frame, Runnable delivery) {
        long nowNs = loop.getMonotonicTimeNs();
        long bitCount = (long) Byte.SIZE * (frame.length + HEADER_BYTES);
        idleAtNs = Math.max(idleAtNs, nowNs) + SECONDS.toNanos(bitCount) / bitsPerSecond;
        loop.schedule(idleAtNs - nowNs, delivery);
    }
}
