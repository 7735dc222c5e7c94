package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.archive.store.StoreMonitor;
import io.interlock.core.state.log.EntryContent;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStoresTest {
    private static final Duration RETENTION = Duration.ofDays(1);
    private static final List<ArchiveEntry> ENTRIES = new ArchivedRun(RETENTION).entries;

    enum Damage {
        TRUNCATE,
        FLIP,
        DELETE
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "MANIFEST-*, TRUNCATE",
        "MANIFEST-*, FLIP",
        "MANIFEST-*, DELETE",
        "*.sst, TRUNCATE",
        "*.sst, FLIP",
        "*.sst, DELETE",
        "*.log, TRUNCATE",
        "*.log, FLIP",
        "*.log, DELETE",
        "CURRENT, TRUNCATE",
        "CURRENT, FLIP",
        "CURRENT, DELETE"
    })
    void opensDamagedArchiveAsPrefixWithoutGap(String glob, Damage damage) throws IOException {
        writeEntries(8);
        writeEntries(ENTRIES.size());
        damageFiles(Archive.DIRECTORY_NAME, glob, damage);

        try (Archive archive = openArchive()) {
            archive.append(ENTRIES);
            assertThat(archive.verifyHashChain())
                    .isEqualTo(ArchivedRun.createArchive(ENTRIES).verifyHashChain());
            assertThat(archive.findReceipt("alice", "=request0")).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10})
    void reportsAMissingOldEntryInTheBackgroundAndReplacesTheArchiveAtTheNextStart(int missingIndex) {
        writeEntries(ENTRIES.size());
        long missingVersion = ENTRIES.get(missingIndex).networkVersion();
        try (RocksDbStore store = openStore()) {
            store.deleteRange(Keys.ENTRY.createKey(missingVersion), Keys.ENTRY.createKey(missingVersion + 1));
        }

        ReplicaStores.OpenedArchive opened = ReplicaStores.openArchive(directory, 1, StoreMonitor.NONE, early -> {});
        try (Archive archive = opened.archive()) {
            assertThat(archive.getLastVersion()).isEqualTo(ENTRIES.getLast().networkVersion());
            assertThatThrownBy(() -> opened.verification().get(1, TimeUnit.MINUTES))
                    .hasMessageEndingWith("breaks at network version "
                            + ENTRIES.get(missingIndex + 1).networkVersion());
        }
        try (Archive archive = openArchive()) {
            assertThat(archive.getLastVersion()).isZero();
        }
    }

    @Test
    void findsTheGapOfATruncatedManifestInAnArchiveThatIsTooLargeToVerifyAtStart() throws IOException {
        String description = "x".repeat(1 << 20);
        long entryCount = 2 * RocksDbStore.MAX_UNFLUSHED_BYTES / description.length();
        Path manifest;
        byte[] initialManifest;
        try (Archive archive = openArchive()) {
            Path storeDirectory = directory.resolve(Archive.DIRECTORY_NAME);
            manifest = storeDirectory.resolve(
                    Files.readString(storeDirectory.resolve("CURRENT")).strip());
            initialManifest = Files.readAllBytes(manifest);
            for (int version = 1; version <= entryCount; version++) {
                archive.append(List.of(
                        new ArchiveEntry(version, 0, null, List.of(), new EntryContent.Restore(1, description))));
            }
        }
        Files.write(manifest, initialManifest);

        try (Archive archive = openArchive()) {
            assertThat(archive.getLastVersion()).isZero();
            assertThat(directory).isDirectoryContaining("glob:**/corrupt-archive-*");
        }
    }

    @Test
    void acceptsAnArchiveThatIsTruncatedAndExtendedBetweenVerificationSteps() {
        writeEntries(ENTRIES.size());
        try (RocksDbStore store = openStore()) {
            Archive archive = new Archive(store);
            ArchiveScrubber scrubber = new ArchiveScrubber(store);
            scrubber.verifyEntries(1);

            archive.removeEntriesFrom(ENTRIES.get(8).networkVersion());
            archive.append(ENTRIES.subList(10, ENTRIES.size()));

            assertThatCode(() -> scrubber.verifyEntries(Long.MAX_VALUE)).doesNotThrowAnyException();
        }
    }

    @Test
    void replacesHistoryThatFailedWhileRunning() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (History history = ReplicaStores.openHistory(directory, RETENTION, Long.MAX_VALUE)) {
                for (int version = 1; version <= 1_000; version++) {
                    history.append(List.of(History.Item.ofEntry(version, new byte[1_000])));
                }
            }
        }
        damageFiles(History.DIRECTORY_NAME, "*.sst", Damage.FLIP);
        try (History history = ReplicaStores.openHistory(directory, RETENTION, Long.MAX_VALUE)) {
            assertThatThrownBy(() -> history.scanItems(0, item -> true)).isInstanceOf(CorruptStoreException.class);
        }

        ReplicaStores.openHistory(directory, RETENTION, Long.MAX_VALUE).close();
        assertThat(directory).isDirectoryContaining("glob:**/corrupt-history-*");
    }

    @Test
    void passesWritesAndSyncsOfBothStoresToTheMonitor() {
        List<String> storeNames = new ArrayList<>();
        StoreMonitor monitor = new StoreMonitor() {
            @Override
            public void runWrite(Path storeDirectory, Runnable write) {
                storeNames.add(storeDirectory.getFileName().toString());
                write.run();
            }
        };

        try (Archive archive = ReplicaStores.openArchive(directory, monitor, early -> {})
                        .archive();
                History history = ReplicaStores.openHistory(directory, RETENTION, Long.MAX_VALUE, monitor)) {
            archive.append(ENTRIES);
            archive.sync();
            history.sync();
        }

        assertThat(storeNames).containsExactly("archive", "archive", "history");
    }

    @Test
    void leavesArchiveOfRunningReplicaAlone() {
        try (Archive running = openArchive()) {
            assertThatThrownBy(() -> openArchive()).hasMessageContaining("LOCK");
            assertThat(directory).isDirectoryNotContaining("glob:**/corrupt-*");
        }
    }

    private Archive openArchive() {
        return ReplicaStores.openArchive(directory).archive();
    }

    private RocksDbStore openStore() {
        return RocksDbStore.open(directory.resolve(Archive.DIRECTORY_NAME));
    }

    private void writeEntries(int entryCount) {
        try (Archive archive = openArchive()) {
            ENTRIES.subList(0, entryCount).forEach(entry -> archive.append(List.of(entry)));
        }
    }

    private void damageFiles(String storeName, String glob, Damage damage) throws IOException {
        try (var files = Files.newDirectoryStream(directory.resolve(storeName), glob)) {
            Path file = files.iterator().next();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            switch (damage) {
                case TRUNCATE -> Files.write(file, Arrays.copyOf(content, content.length / 2));
                case FLIP -> Files.write(file, content);
                case DELETE -> Files.delete(file);
            }
        }
    }

    @Test
    void historyDeletesItsOldestPartAtTheSizeLimit(@TempDir Path dataDirectory) {
        long maxBytes = 64 << 20;
        int entryCount = 8_000;
        byte[] entry = new byte[64 << 10];
        Random random = new Random(1);
        List<Long> keptVersions = new ArrayList<>();

        try (History history = ReplicaStores.openHistory(dataDirectory, RETENTION, maxBytes)) {
            for (int version = 1; version <= entryCount; version++) {
                random.nextBytes(entry);
                history.append(List.of(History.Item.ofEntry(version, entry)));
                if (version % 16 == 1) {
                    history.offerCheckpoint(version, version, new byte[1]);
                }
            }
            history.scanItems(0, item -> item.isCheckpoint() || keptVersions.add(item.networkVersion()));
        }

        assertThat((long) keptVersions.size() * entry.length)
                .isBetween(maxBytes / 4, maxBytes + RocksDbStore.MAX_UNFLUSHED_BYTES);
        assertThat(keptVersions)
                .startsWith(entryCount + 1L - keptVersions.size())
                .endsWith((long) entryCount);
        // Write-ahead logs and the files of the top level are freed by later flushes and compactions.
        assertThat(Stream.of(dataDirectory
                                .resolve(History.DIRECTORY_NAME)
                                .toFile()
                                .listFiles())
                        .mapToLong(File::length)
                        .sum())
                .isLessThan(maxBytes + 3 * RocksDbStore.MAX_UNFLUSHED_BYTES);
    }
}
