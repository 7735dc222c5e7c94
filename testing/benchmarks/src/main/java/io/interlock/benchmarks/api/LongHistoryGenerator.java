package io.interlock.benchmarks.api;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.BackupFile;
import io.interlock.archive.History;
import io.interlock.archive.ReplicaStores;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.replica.commit.ReplicaSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Repeats a replica's history, from its first to its last checkpoint, with new versions and with times that are spread
 * over the last 31 days. The default retention applies. Writes {@code history} and {@code interlock.backup}: restore the
 * backup, move the history into one data directory, and run {@link HistoryBenchmark}. See journal/replay.md.
 *
 * <p>Arguments: {@code DATA_DIRECTORY OUTPUT_DIRECTORY REPETITION_COUNT}.
 */
public final class LongHistoryGenerator {
    private static final Duration RETENTION = Duration.ofDays(30);
    private static final long SPAN_MS = RETENTION.plusDays(1).toMillis();
    private static final int ARCHIVED_REPETITION_COUNT = 100;

    private final NavigableMap<Long, StateSnapshot> checkpoints = new TreeMap<>();
    private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
    private final List<ArchiveEntry> archiveEntries = new ArrayList<>();
    private final long endTimeMs = System.currentTimeMillis();
    private final int repetitionCount;
    private final long versionsPerRepetition;

    private LongHistoryGenerator(Path dataDirectory, int repetitionCount) {
        this.repetitionCount = repetitionCount;
        try (History history = new History(
                        RocksDbStore.openReadOnly(dataDirectory.resolve(History.DIRECTORY_NAME)),
                        RETENTION,
                        Long.MAX_VALUE);
                Archive archive =
                        new Archive(RocksDbStore.openReadOnly(dataDirectory.resolve(Archive.DIRECTORY_NAME)))) {
            history.scanItems(
                    0,
                    item -> item.isCheckpoint()
                            ? checkpoints.put(
                                            item.networkVersion(),
                                            BinaryCodec.decode(item.bytes(), StateSnapshot.class))
                                    == null
                            : entries.put(item.networkVersion(), BinaryCodec.decode(item.bytes(), LogEntry.class))
                                    == null);
            archive.scanEntries(
                    checkpoints.firstKey(),
                    entry ->
                            entry.networkVersion() <= checkpoints.lastKey() && archiveEntries.add(entry.decodeEntry()));
        }
        versionsPerRepetition = checkpoints.lastKey() - checkpoints.firstKey();
    }

    public static void main(String[] arguments) throws IOException {
        new LongHistoryGenerator(Path.of(arguments[0]), Integer.parseInt(arguments[2]))
                .writeStores(Files.createDirectories(Path.of(arguments[1])));
    }

    private void writeStores(Path outputDirectory) throws IOException {
        try (History history = ReplicaStores.openHistory(outputDirectory, RETENTION, Long.MAX_VALUE);
                Archive archive = ReplicaStores.openArchive(outputDirectory).archive()) {
            for (int repetition = 0; repetition < repetitionCount; repetition++) {
                long offset = repetition * versionsPerRepetition;
                for (long version : checkpoints.headMap(checkpoints.lastKey()).keySet()) {
                    addCheckpoint(history, version, offset);
                    history.append(entries
                            .subMap(version, false, Objects.requireNonNull(checkpoints.higherKey(version)), true)
                            .values()
                            .stream()
                            .toList()
                            .parallelStream()
                            .map(entry -> shiftEntry(entry, offset))
                            .toList());
                }
                if (repetition % Math.ceilDiv(repetitionCount, ARCHIVED_REPETITION_COUNT) == 0) {
                    archive.append(archiveEntries.stream()
                            .map(entry -> shiftEntry(entry, offset))
                            .toList());
                }
            }
            long lastOffset = (repetitionCount - 1) * versionsPerRepetition;
            BackupFile.write(
                    Files.newOutputStream(outputDirectory.resolve("interlock.backup")),
                    checkpoints.lastKey() + lastOffset,
                    BinaryCodec.encode(new ReplicaSnapshot(
                            archive.getLastVersion(),
                            List.of(),
                            addCheckpoint(history, checkpoints.lastKey(), lastOffset))),
                    archive);
            history.sync();
        }
    }

    private byte[] addCheckpoint(History history, long version, long offset) {
        StateSnapshot state = Objects.requireNonNull(checkpoints.get(version));
        byte[] bytes = BinaryCodec.encode(new StateSnapshot(
                version + offset,
                state.term(),
                state.logTimeMs(),
                state.incarnation(),
                state.ruleModes(),
                state.users(),
                state.credentials(),
                state.overrides(),
                state.proposals(),
                state.network(),
                state.formatLevel(),
                state.supervision(),
                state.settings(),
                state.orders(),
                state.switchMarks(),
                state.proxySelections(),
                state.recentDispatches(),
                0,
                null,
                state.ownership(),
                state.sourceMarks()));
        long ageMs = endTimeMs - computeWallTimeMs(version + offset);
        history.addCheckpoint(
                version + offset, checkpoints.lastEntry().getValue().logTimeMs() - ageMs, bytes);
        return bytes;
    }

    private History.Item shiftEntry(LogEntry entry, long offset) {
        long version = entry.predecessorVersion() + 1 + offset;
        return History.Item.ofEntry(
                version,
                BinaryCodec.encode(new LogEntry(
                        entry.term(), version - 1, entry.logTimeMs(), computeWallTimeMs(version), entry.content())));
    }

    private ArchiveEntry shiftEntry(ArchiveEntry entry, long offset) {
        long version = entry.networkVersion() + offset;
        return new ArchiveEntry(
                version,
                computeWallTimeMs(version),
                entry.receipt(),
                entry.events(),
                entry.restore(),
                entry.modelChunk());
    }

    private long computeWallTimeMs(long version) {
        return endTimeMs
                - SPAN_MS
                + SPAN_MS * (version - checkpoints.firstKey()) / (repetitionCount * versionsPerRepetition);
    }
}
