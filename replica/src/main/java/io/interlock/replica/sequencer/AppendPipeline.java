package io.interlock.replica.sequencer;

import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.commit.EncodedEntry;
import io.interlock.transport.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The entries of one term between their decision and their commit. Entries decided in one pass of the event loop form
 * one payload of the replicated log, so the batch size grows with the load and no entry waits for a timer.
 */
final class AppendPipeline {
    /** Keeps a backlog in the fair queue instead of here, where a later request could not pass it. */
    private static final int MAX_UNCOMMITTED_ENTRIES = 512;

    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    private final EventLoop loop;
    private final Consumer<byte[]> appender;
    private final Timer commitDuration;
    private final ArrayDeque<Batch> appendedBatches = new ArrayDeque<>();

    private Batch openBatch = new Batch();
    private int uncommittedEntryCount;
    private long uncommittedBytes;

    private static final class Batch {
        final List<EncodedEntry> entries = new ArrayList<>();
        final List<Runnable> commitActions = new ArrayList<>();
        byte[] payload = {};
        long appendedNs;
    }

    AppendPipeline(EventLoop loop, Consumer<byte[]> appender, Timer commitDuration) {
        this.loop = loop;
        this.appender = appender;
        this.commitDuration = commitDuration;
    }

    boolean isFull() {
        return uncommittedEntryCount >= MAX_UNCOMMITTED_ENTRIES || uncommittedBytes >= MAX_UNCOMMITTED_BYTES;
    }

    void addEntry(LogEntry entry) {
        openBatch.entries.add(EncodedEntry.encodeEntry(entry));
        uncommittedEntryCount++;
    }

    /** Runs {@code action} once every entry added so far is committed, and never if the term ends first. */
    void runAfterCommit(Runnable action) {
        Batch lastBatch = openBatch.entries.isEmpty() ? appendedBatches.peekLast() : openBatch;
        if (lastBatch == null) {
            action.run();
        } else {
            lastBatch.commitActions.add(action);
        }
    }

    void appendOpenBatch() {
        if (!openBatch.entries.isEmpty()) {
            Batch batch = openBatch;
            openBatch = new Batch();
            batch.payload = EncodedEntry.encodeBatch(batch.entries);
            batch.appendedNs = loop.getMonotonicTimeNs();
            uncommittedBytes += batch.payload.length;
            appendedBatches.add(batch);
            appender.accept(batch.payload);
        }
    }

    /** Passes the entries of the committed {@code payload} to {@code applier}, then runs the actions behind them. */
    void commitBatch(byte[] payload, Consumer<List<EncodedEntry>> applier) {
        Batch batch = appendedBatches.pollFirst();
        if (batch == null || !Arrays.equals(batch.payload, payload)) {
            throw new IllegalStateException("The log committed a payload that is not the oldest one appended");
        }
        commitDuration.record(Duration.ofNanos(loop.getMonotonicTimeNs() - batch.appendedNs));
        uncommittedEntryCount -= batch.entries.size();
        uncommittedBytes -= payload.length;
        applier.accept(batch.entries);
        batch.commitActions.forEach(Runnable::run);
    }

    Stream<LogEntry> streamUncommittedEntries() {
        return Stream.concat(appendedBatches.stream(), Stream.of(openBatch))
                .flatMap(batch -> batch.entries.stream())
                .map(EncodedEntry::entry);
    }
}
