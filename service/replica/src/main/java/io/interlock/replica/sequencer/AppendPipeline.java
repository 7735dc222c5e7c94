package io.interlock.replica.sequencer;

import static java.util.Objects.requireNonNull;

import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.Effects;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.commit.EncodedEntry;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one term between their decision and their commit. Entries decided in one pass of the event loop form
 * one payload of the replicated log, so the batch size grows with the load and no entry waits for a timer. The encoder
 * thread encodes and appends the payloads in order; everything else belongs to the state thread.
 */
final class AppendPipeline {
    /** Keeps a backlog in the fair queue instead of here, where a later request could not pass it. */
    private static final int MAX_UNCOMMITTED_ENTRIES = 512;

    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    private final ReplicaContext context;
    private final long term;
    private final ArrayDeque<Batch> appendedBatches = new ArrayDeque<>();
    private final AtomicLong uncommittedBytes = new AtomicLong();

    private Batch openBatch = new Batch();
    private int uncommittedEntryCount;
    private Consumer<Effects> commitListener = effects -> {};

    private static final class Batch {
        final List<AppliedEntry> entries = new ArrayList<>();
        final List<Runnable> commitActions = new ArrayList<>();

        long appendedNs;

        @Nullable
        StateSummary summary;

        volatile List<EncodedEntry> encodedEntries = List.of();
        volatile byte @Nullable [] payload;
    }

    AppendPipeline(ReplicaContext context, long term) {
        this.context = context;
        this.term = term;
    }

    boolean isFull() {
        return uncommittedEntryCount >= MAX_UNCOMMITTED_ENTRIES || uncommittedBytes.get() >= MAX_UNCOMMITTED_BYTES;
    }

    void setCommitListener(Consumer<Effects> listener) {
        commitListener = listener;
    }

    /** Adds an entry that was {@code applied} to the speculative state, and led to {@code summary}. */
    void addEntry(AppliedEntry applied, StateSummary summary) {
        openBatch.entries.add(applied);
        openBatch.summary = summary;
        openBatch.commitActions.add(() -> commitListener.accept(applied.effects()));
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
            batch.appendedNs = context.getLoop().getMonotonicTimeNs();
            appendedBatches.add(batch);
            context.environment().encoderExecutor().execute(() -> encodeAndAppend(batch));
        }
    }

    /** Passes the entries of {@code payload} to the committed state, and runs the actions behind them without waiting for it. */
    void commitBatch(byte[] payload) {
        Batch batch = appendedBatches.pollFirst();
        if (batch == null || !Arrays.equals(batch.payload, payload)) {
            throw new IllegalStateException("The log committed a payload that is not the oldest one appended");
        }
        context.metrics()
                .commitDuration()
                .record(Duration.ofNanos(context.getLoop().getMonotonicTimeNs() - batch.appendedNs));
        context.getTracer()
                .markCommit(
                        batch.encodedEntries.stream().map(EncodedEntry::entry).toList());
        uncommittedEntryCount -= batch.entries.size();
        uncommittedBytes.addAndGet(-payload.length);
        context.committed()
                .addOwnEntries(batch.encodedEntries, batch.entries, payload.length, requireNonNull(batch.summary));
        batch.commitActions.forEach(Runnable::run);
    }

    private void encodeAndAppend(Batch batch) {
        try {
            List<LogEntry> entries =
                    batch.entries.stream().map(AppliedEntry::entry).toList();
            context.getTracer().enterPhase(entries, RequestPhase.ENCODING);
            batch.encodedEntries =
                    entries.stream().map(EncodedEntry::encodeEntry).toList();
            byte[] payload = EncodedEntry.encodeBatch(batch.encodedEntries);
            batch.payload = payload;
            uncommittedBytes.addAndGet(payload.length);
            context.getTracer().enterPhase(entries, RequestPhase.REPLICATING);
            context.environment().log().append(term, payload);
        } catch (RuntimeException e) {
            // Later payloads may still commit, but their entries lack a predecessor, so no replica applies them.
            context.environment().fatalErrorHandler().accept("cannot append entries of term " + term, e);
        }
    }
}
