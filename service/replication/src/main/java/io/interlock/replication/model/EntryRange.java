package io.interlock.replication.model;

import java.util.ArrayList;
import java.util.List;

/** Consecutive {@code entries}, and the position of the entry before them. */
public record EntryRange(LogPosition previous, List<Entry> entries) {
    public LogPosition getLastPosition() {
        return entries.isEmpty() ? previous : entries.getLast().getPosition();
    }

    /** Returns the entries after {@code index}, which may lie outside this range. */
    public EntryRange selectAfter(long index) {
        int skippedCount = countEntriesUpTo(index);
        return new EntryRange(
                skippedCount == 0 ? previous : entries.get(skippedCount - 1).getPosition(),
                entries.subList(skippedCount, entries.size()));
    }

    public EntryRange selectUpTo(long index) {
        return new EntryRange(previous, entries.subList(0, countEntriesUpTo(index)));
    }

    /** Returns whether {@code position} is {@code previous} or that of an entry. */
    public boolean contains(LogPosition position) {
        return selectAfter(position.index()).previous().equals(position);
    }

    /** Splits the entries into ranges, each of which ends with the entry that reaches {@code targetBytes}. */
    public List<EntryRange> splitBySize(int targetBytes) {
        List<EntryRange> ranges = new ArrayList<>();
        long startIndex = previous.index();
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.estimateBytes();
            if (byteCount >= targetBytes || entry.index() == entries.getLast().index()) {
                ranges.add(selectAfter(startIndex).selectUpTo(entry.index()));
                startIndex = entry.index();
                byteCount = 0;
            }
        }
        return ranges;
    }

    private int countEntriesUpTo(long index) {
        return Math.clamp(index - previous.index(), 0, entries.size());
    }
}
