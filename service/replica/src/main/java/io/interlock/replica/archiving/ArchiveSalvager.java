package io.interlock.replica.archiving;

import io.interlock.archive.ArchiveCopy;
import io.interlock.archive.StoredEntry;
import java.util.List;
import java.util.function.Consumer;

/** Combines the intact entries up to {@code targetVersion} of local {@code copies}, without those that {@code restores} replaced. */
public record ArchiveSalvager(List<ArchiveCopy> copies, List<RestorePoint> restores, long targetVersion) {
    private static final int CHUNK_BYTES = 1 << 20;

    /** Passes chunks of the successors of {@code predecessor} to {@code consumer}, and returns the last version. Blocks. */
    public long readSuccessors(StoredEntry predecessor, Consumer<List<StoredEntry>> consumer) {
        StoredEntry last = predecessor;
        try {
            for (List<StoredEntry> chunk = readChunk(last); !chunk.isEmpty(); chunk = readChunk(last)) {
                consumer.accept(chunk);
                last = chunk.getLast();
            }
            return last.networkVersion();
        } finally {
            copies.forEach(ArchiveCopy::close);
        }
    }

    private List<StoredEntry> readChunk(StoredEntry predecessor) {
        return copies.stream()
                .map(copy -> copy.readSuccessors(predecessor, findLastValidVersion(copy), CHUNK_BYTES))
                .filter(chunk -> !chunk.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private long findLastValidVersion(ArchiveCopy copy) {
        return restores.stream()
                .filter(restore -> !restore.isRecordedIn(copy.findEntry(restore.restoreVersion())))
                .mapToLong(restore -> restore.firstVersion() - 1)
                .reduce(targetVersion, Math::min);
    }
}
