package io.interlock.archive;

import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A replica's log, with the archive entries and snapshots that one release derived from it.
 *
 * <p>To write one, run {@code main DATA_DIRECTORY OUTPUT_FILE} with that release's libraries as the class path.
 */
public record RecordedHistory(List<Step> steps) {
    private static final int MAX_CHECKPOINT_COUNT = 12;

    /** A log entry, its archive entry and the following state, each encoded, or empty if absent. A step without an entry starts a log. */
    public record Step(byte[] entry, byte[] archiveEntry, byte[] snapshot) {}

    static RecordedHistory readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return BinaryCodec.decode(input.readAllBytes(), RecordedHistory.class);
        }
    }

    static InterlockState loadState(byte[] snapshot) {
        return InterlockState.fromSnapshot(
                BinaryCodec.decode(snapshot, StateSnapshot.class), new ModelCache(ModelCodec::decodeModel));
    }

    static Step applyEntry(InterlockState state, byte[] encoded, boolean includesSnapshot) {
        LogEntry entry = BinaryCodec.decode(encoded, LogEntry.class);
        ArchiveEntry archived = ArchiveEntry.create(entry, state.applyEntry(entry, entry.term()));
        return new Step(
                encoded,
                archived == null ? new byte[0] : BinaryCodec.encode(archived),
                includesSnapshot ? BinaryCodec.encode(state.createSnapshot()) : new byte[0]);
    }

    public static void main(String[] arguments) throws IOException {
        List<History.Item> items = new ArrayList<>();
        try (History history = new History(
                RocksDbStore.open(Path.of(arguments[0], History.DIRECTORY_NAME)), Duration.ofDays(1), Long.MAX_VALUE)) {
            history.scanItems(0, items::add);
        }
        InterlockState state = loadState(items.getFirst().bytes());
        List<Step> steps = new ArrayList<>(
                List.of(new Step(new byte[0], new byte[0], items.getFirst().bytes())));
        items.removeIf(History.Item::isCheckpoint);
        int interval = Math.ceilDiv(items.size(), MAX_CHECKPOINT_COUNT);
        for (History.Item item : items) {
            if (item.networkVersion() != state.getVersion() + 1) {
                throw new IllegalStateException("the history has a gap before version " + item.networkVersion());
            }
            steps.add(applyEntry(state, item.bytes(), (items.size() - steps.size()) % interval == 0));
        }
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
            output.write(BinaryCodec.encode(new RecordedHistory(steps)));
        }
    }
}
