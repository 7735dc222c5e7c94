package io.interlock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log and snapshot formats, under crashes and corruption. */
class StoredStateTest {
    private static final MemberId SELF = new MemberId("r1", 7);
    private static final HardState HARD_STATE = new HardState(SELF, 42, 1, null);
    private static final ClusterState CLUSTER =
            new ClusterState(new Membership(List.of(SELF), List.of()), Map.of("r1", "host:7000"), Map.of("r1", 9L));
    private static final Snapshot SAMPLE_SNAPSHOT = new Snapshot(10, 1, CLUSTER, new byte[] {1}, new byte[] {2, 3});
    private static final List<Entry> SAMPLE_ENTRIES = List.of(
            new Entry(11, 2, new Operation.ConfirmBoot("r1", 5)),
            new Entry(12, 2, new Operation.Data(new byte[] {4, 5}, true)),
            new Entry(13, 2, new Operation.SetAddress("r2", "other:7000")),
            new Entry(14, 2, new Membership(List.of(SELF), List.of(new MemberId("r2", 8)))));

    @Test
    void keepsEverySyncedBatchThroughACrashAtAnyOperation() throws IOException {
        for (long seed = 0; seed < 40; seed++) {
            SimulatedStorage disk = new SimulatedStorage(seed);
            SplittableRandom random = new SplittableRandom(seed);
            StoredState.createEmpty(HARD_STATE).openWriter(disk).close();
            for (int crashCount = 0; crashCount < 20; crashCount++) {
                disk.failAfterOperations(random.nextInt(120));
                long syncedIndex = writeUntilFailure(disk, random);
                disk.crash();

                StoredState stored = StoredState.readFrom(disk);
                assertThat(getLastIndex(stored)).isBetween(syncedIndex, syncedIndex + 1);
                assertThat(stored.getEntries())
                        .allMatch(entry -> Arrays.equals(getBytes(entry), getBytes(createEntry(entry.index(), 1))));
            }
        }
    }

    @Test
    void reportsAFlippedBitBeforeTheLastFrameAsCorruption() throws IOException {
        SimulatedStorage disk = new SimulatedStorage(1);
        writeSample(disk);
        Map<String, byte[]> files = disk.copyFiles();
        int lastFrameOffset =
                new String(files.get(Segment.formatName(1)), StandardCharsets.ISO_8859_1).lastIndexOf("ILKF");

        for (byte[] file : files.values()) {
            for (int offset = 0; offset < Math.min(file.length, lastFrameOffset); offset++) {
                file[offset] ^= 1;
                disk.replaceFiles(files);
                file[offset] ^= 1;
                assertThatThrownBy(() -> StoredState.readFrom(disk)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void rejectsMutatedFramesWithValidChecksumsOnlyAsCorruptData() throws IOException {
        SimulatedStorage disk = new SimulatedStorage(1);
        writeSample(disk);
        byte[] segment = disk.readFile(Segment.formatName(1));
        int headerBytes = Frames.HEADER_BYTES + Frames.findBodyLength(segment, 0, Frames.NO_SALT);
        byte[] snapshot = SnapshotStore.encodeSnapshot(SAMPLE_SNAPSHOT);
        WriteBatch batch = new WriteBatch();
        batch.addHardState(HARD_STATE);
        SAMPLE_ENTRIES.forEach(batch::addEntry);
        batch.addTruncation(14);

        MutationFuzzer.fuzzDecoder(
                batch.encodeRecords(),
                body -> translateRejection(() -> {
                    byte[] frame = Frames.encodeFrame(body, headerBytes, Segment.computeSalt(1, HARD_STATE));
                    disk.replaceFiles(Map.of(
                            Segment.formatName(1),
                            ByteBuffer.allocate(headerBytes + frame.length)
                                    .put(segment, 0, headerBytes)
                                    .put(frame)
                                    .array()));
                    new LogReader(SAMPLE_SNAPSHOT).readSegments(disk);
                }));
        MutationFuzzer.fuzzDecoder(
                Arrays.copyOfRange(snapshot, Frames.HEADER_BYTES, snapshot.length),
                body -> translateRejection(
                        () -> SnapshotStore.decodeSnapshot("snapshot", Frames.encodeFrame(body, 0, Frames.NO_SALT))));
    }

    @Test
    void reportsAMissingSegmentAsCorruption() throws IOException {
        SimulatedStorage disk = new SimulatedStorage(1);
        try (LogWriter writer = StoredState.createEmpty(HARD_STATE).openWriter(disk)) {
            for (int index = 1; disk.listFiles(FileNames.SEGMENT_PREFIX).size() < 3; index++) {
                writeEntry(writer, createEntry(index, 1));
            }
        }

        disk.deleteFile(Segment.formatName(2));

        assertThatThrownBy(() -> StoredState.readFrom(disk))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageEndingWith("are missing");
    }

    @Test
    void discardsEntriesOfAHistoryThatTheSnapshotReplaced() throws IOException {
        SimulatedStorage disk = new SimulatedStorage(1);
        writeSample(disk);

        new SnapshotStore(disk).saveSnapshot(new Snapshot(12, 3, CLUSTER, new byte[0], null));
        StoredState stored = StoredState.readFrom(disk);
        assertThat(stored.getEntries()).isEmpty();
        assertThat(stored.getHardState().term()).isEqualTo(3);

        try (LogWriter writer = stored.openWriter(disk)) {
            writeEntry(writer, createEntry(13, 3));
        }
        assertThat(StoredState.readFrom(disk).getEntries())
                .extracting(Entry::term)
                .containsExactly(3);
    }

    @Test
    void leavesAFileOfALaterFormatVersionUntouched() {
        SimulatedStorage disk = new SimulatedStorage(1);
        disk.replaceFiles(Map.of(
                Segment.formatName(1),
                Frames.encodeFrame(new Encoder().writeInt(2).toByteArray(), 0, Frames.NO_SALT)));

        assertThatThrownBy(() -> StoredState.recoverFrom(disk, SELF)).hasMessageContaining("has format version 2");
        assertThat(disk.listFiles()).containsExactly(Segment.formatName(1));
    }

    @Test
    void readsBackRealFilesAndExcludesASecondUser(@TempDir Path directory) throws IOException {
        Storage storage = new FileStorage(directory.resolve("new/log"));
        try (Closeable unused = storage.acquireLock()) {
            writeSample(storage);

            assertHoldsSample(storage);
            assertThatThrownBy(storage::acquireLock).hasMessageContaining("is in use");
        }
        storage.acquireLock().close();
    }

    @Test
    void opensTheStoredFixtureOfFormatVersion1() throws IOException {
        Storage fixture = new FileStorage(Path.of("src/test/resources/log-format-1"));

        assertHoldsSample(fixture);
    }

    private static void writeSample(Storage storage) throws IOException {
        new SnapshotStore(storage).saveSnapshot(SAMPLE_SNAPSHOT);
        try (LogWriter writer = StoredState.createEmpty(HARD_STATE).openWriter(storage)) {
            writeEntry(writer, createEntry(11, 1));
            WriteBatch batch = new WriteBatch();
            batch.addHardState(HARD_STATE.withVote(2, SELF));
            batch.addTruncation(11);
            writer.writeBatch(batch);
            for (Entry entry : SAMPLE_ENTRIES) {
                writeEntry(writer, entry);
            }
        }
    }

    private static void assertHoldsSample(Storage storage) throws IOException {
        StoredState stored = StoredState.readFrom(storage);
        assertThat(stored.getHardState()).isEqualTo(HARD_STATE.withVote(2, SELF));
        assertThat(stored.getSnapshot()).usingRecursiveComparison().isEqualTo(SAMPLE_SNAPSHOT);
        assertThat(stored.getEntries()).usingRecursiveComparison().isEqualTo(SAMPLE_ENTRIES);
    }

    /** Appends and compacts until the disk fails, and returns the last index that was synced. */
    private static long writeUntilFailure(SimulatedStorage disk, RandomGenerator random) throws IOException {
        StoredState stored = StoredState.readFrom(disk);
        long syncedIndex = getLastIndex(stored);
        try (LogWriter writer = stored.openWriter(disk)) {
            while (true) {
                writeEntry(writer, createEntry(syncedIndex + 1, 1));
                syncedIndex++;
                if (random.nextInt(60) == 0) {
                    new SnapshotStore(disk).saveSnapshot(new Snapshot(syncedIndex, 1, CLUSTER, new byte[0], null));
                    writer.deleteSegmentsBefore(syncedIndex);
                }
            }
        } catch (IOException injectedFailure) {
            return syncedIndex;
        }
    }

    private static void translateRejection(StorageTask reader) {
        try {
            reader.run();
        } catch (CorruptDataException | IOException rejection) {
            throw new InvalidInputException(rejection.getMessage());
        }
    }

    private static void writeEntry(LogWriter writer, Entry entry) throws IOException {
        WriteBatch batch = new WriteBatch();
        batch.addEntry(entry);
        writer.prepareSpareSegment();
        writer.writeBatch(batch);
    }

    private static Entry createEntry(long index, int term) {
        SplittableRandom random = new SplittableRandom(index);
        byte[] bytes = new byte[random.nextInt(2_000)];
        random.nextBytes(bytes);
        return new Entry(index, term, new Operation.Data(bytes, true));
    }

    private static byte[] getBytes(Entry entry) {
        return ((Operation.Data) entry.operation()).bytes();
    }

    private static long getLastIndex(StoredState stored) {
        return stored.getSnapshot().index() + stored.getEntries().size();
    }
}
