package io.interlock.replication.storage;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.EntryRange;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.LogPosition;
import java.io.IOException;

/** Copies the later entries of a log-only voter into another replica's log, one file at a time. Both must be locked. */
public final class LogImport {
    private final StoredState target;
    private final StoredState voter;
    private final RetainedEntryStore retainedEntries;

    private interface RangeConsumer {
        void accept(EntryRange range) throws IOException;
    }

    public LogImport(StoredState target, StoredState voter, Storage voterStorage) throws IOException {
        this.target = target;
        this.voter = voter;
        retainedEntries = new RetainedEntryStore(voterStorage);
    }

    /** Reads the entries to copy, and returns their size in bytes, which is 0 unless the voter's log is the later one. */
    public long checkEntries() throws IOException {
        long incarnation = target.getHardState().incarnation();
        if (voter.getHardState().incarnation() != incarnation) {
            throw new IOException("the voter's log belongs to incarnation "
                    + voter.getHardState().incarnation() + ", expected " + incarnation);
        }
        long[] byteCount = new long[1];
        if (voter.getLastPosition().isAfter(target.getLastPosition())) {
            readMissingEntries(range -> byteCount[0] +=
                    range.entries().stream().mapToLong(Entry::estimateBytes).sum());
        }
        return byteCount[0];
    }

    /** Has the effect of appends by a leader with the voter's log, so an interrupted copy can be repeated. */
    public void writeEntries(LogWriter writer) throws IOException {
        HardState hardState = target.getHardState();
        int term = voter.getHardState().term();
        if (term > hardState.term()) {
            WriteBatch batch = new WriteBatch();
            batch.addHardState(hardState.withVote(term, null));
            writer.writeBatch(batch);
        }
        readMissingEntries(range -> {
            WriteBatch batch = new WriteBatch();
            range.entries().forEach(batch::addEntry);
            writer.writeBatch(batch);
        });
    }

    /** Passes the voter's entries to {@code consumer}, from the first one that the target lacks. */
    private void readMissingEntries(RangeConsumer consumer) throws IOException {
        EntryRange ownEntries = target.getRange();
        LogPosition position = ownEntries.previous();
        boolean isCopying = false;
        while (position.index() < voter.getLastPosition().index()) {
            EntryRange range = loadEntriesAfter(position.index());
            if (!range.previous().equals(position) && (isCopying || !ownEntries.contains(range.previous()))) {
                throw new IOException(
                        "the voter's entries continue after index %d, but the log reaches only index %d; recover the survivor with the latest log"
                                .formatted(
                                        range.previous().index(),
                                        isCopying
                                                ? position.index()
                                                : target.getLastPosition().index()));
            }
            position = range.getLastPosition();
            while (!isCopying
                    && !range.entries().isEmpty()
                    && ownEntries.contains(range.entries().getFirst().getPosition())) {
                range = range.selectAfter(range.previous().index() + 1);
            }
            if (!range.entries().isEmpty()) {
                isCopying = true;
                consumer.accept(range);
            }
        }
    }

    private EntryRange loadEntriesAfter(long index) throws IOException {
        EntryRange retained = index < voter.getSnapshot().index() ? retainedEntries.loadEntriesAfter(index) : null;
        return retained == null ? voter.getRange().selectAfter(index) : retained;
    }
}
