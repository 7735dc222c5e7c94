package io.interlock.workload.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.workload.operator.TimedExchange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes every exchange and every polled profile of a run as JSON Lines, which {@code scripts/show-timeline} reads. Times
 * are Unix times of this host, in microseconds. Thread-safe; only {@link #writePendingRows} and {@link #close} block.
 */
public final class TimelineFile implements AutoCloseable {
    private final Path path;
    private final OutputStream output;
    private final Queue<Record> pendingRows = new ConcurrentLinkedQueue<>();
    private final long originNs = System.nanoTime();
    private final long originUnixUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    record RequestRow(
            long scheduledUs,
            long latencyUs,
            TimedExchange.Purpose purpose,
            @Nullable String requestId,
            int httpStatus,
            boolean isUndecided) {}

    /** {@code polledUs} is when the request for {@code profile} was sent, and {@code receivedUs} when it was answered. */
    record ProfileRow(String replica, long polledUs, long receivedUs, ReplicaProfile profile) {}

    record StartRow(long measurementStartUs) {}

    public TimelineFile(Path path) {
        this.path = path;
        try {
            output = new BufferedOutputStream(Files.newOutputStream(path));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the timeline " + path, e);
        }
    }

    void addExchange(TimedExchange exchange) {
        pendingRows.add(new RequestRow(
                convertToUnixUs(exchange.scheduledTimeNs()),
                NANOSECONDS.toMicros(exchange.answerTimeNs() - exchange.scheduledTimeNs()),
                exchange.purpose(),
                exchange.request().requestId(),
                exchange.httpStatus(),
                exchange.isUndecided()));
    }

    void addProfile(String replicaId, long polledNs, long receivedNs, ReplicaProfile profile) {
        pendingRows.add(new ProfileRow(replicaId, convertToUnixUs(polledNs), convertToUnixUs(receivedNs), profile));
    }

    void addMeasurementStart(long timeNs) {
        pendingRows.add(new StartRow(convertToUnixUs(timeNs)));
    }

    synchronized void writePendingRows() {
        try {
            for (Record row = pendingRows.poll(); row != null; row = pendingRows.poll()) {
                output.write(Json.write(row));
                output.write('\n');
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the timeline " + path, e);
        }
    }

    @Override
    public void close() {
        try (output) {
            writePendingRows();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close the timeline " + path, e);
        }
    }

    private long convertToUnixUs(long timeNs) {
        return originUnixUs + NANOSECONDS.toMicros(timeNs - originNs);
    }
}
