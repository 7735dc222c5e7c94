package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.store.CorruptStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStoresTest {
    private static final Duration RETENTION = Duration.ofDays(1);
    private static final List<ArchiveEntry> ENTRIES = new RecordedRun(RETENTION).entries;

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
        for (int entryCount : new int[] {8, ENTRIES.size()}) {
            try (Archive archive = ReplicaStores.openArchive(directory)) {
                ENTRIES.subList(0, entryCount).forEach(entry -> archive.append(List.of(entry)));
            }
        }
        damageFiles(Archive.DIRECTORY_NAME, glob, damage);

        try (Archive archive = ReplicaStores.openArchive(directory)) {
            archive.append(ENTRIES);
            assertThat(archive.verifyHashChain())
                    .isEqualTo(RecordedRun.createArchive(ENTRIES).verifyHashChain());
            assertThat(archive.findReceipt("alice", "=request0")).isNotNull();
        }
    }

    @Test
    void replacesHistoryThatFailedWhileRunning() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (History history = ReplicaStores.openHistory(directory, RETENTION)) {
                for (int version = 1; version <= 1_000; version++) {
                    history.append(List.of(History.Item.ofEntry(version, new byte[1_000])));
                }
            }
        }
        damageFiles(History.DIRECTORY_NAME, "*.sst", Damage.FLIP);
        try (History history = ReplicaStores.openHistory(directory, RETENTION)) {
            assertThatThrownBy(() -> history.scanItems(0, item -> true)).isInstanceOf(CorruptStoreException.class);
        }

        ReplicaStores.openHistory(directory, RETENTION).close();
        assertThat(directory).isDirectoryContaining("glob:**/corrupt-history-*");
    }

    @Test
    void leavesArchiveOfRunningReplicaAlone() {
        try (Archive running = ReplicaStores.openArchive(directory)) {
            assertThatThrownBy(() -> ReplicaStores.openArchive(directory)).hasMessageContaining("LOCK");
            assertThat(directory).isDirectoryNotContaining("glob:**/corrupt-*");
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
}
