package io.interlock.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.archive.store.MemoryStore;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementPage;
import io.interlock.core.api.PermitState;
import io.interlock.core.model.Action;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.protocol.codec.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
    private static final ArchivedRun RUN = new ArchivedRun(Duration.ofDays(1));

    private Archive archive;

    @BeforeEach
    void writeAndReopenArchive(@TempDir Path directory) {
        try (Archive first = new Archive(RocksDbStore.open(directory))) {
            first.append(RUN.entries.subList(0, 7));
        }
        archive = new Archive(RocksDbStore.open(directory));
        archive.append(RUN.entries);
    }

    @AfterEach
    void closeArchive() {
        archive.close();
    }

    @Test
    void findsDecisionReceiptAndPermitOutcome() {
        Decision decision = RUN.decisions.getFirst();
        assertThat(archive.findDecision(decision.decisionId())).isEqualTo(decision);
        assertThat(archive.findReceipt("alice", "=request0").reply()).isEqualTo(decision);
        assertThat(archive.findEndedPermit(decision.permitId()).state()).isEqualTo(PermitState.EXPIRED);
        assertThat(archive.findReceipt("bob", "=request0")).isNull();
        assertThat(archive.findReceipt("alice=", "request0")).isNull();
        assertThat(archive.findDecision(decision.permitId())).isNull();
    }

    @Test
    void findsAReceiptThatWasAppendedAfterItsPrefetch() {
        Archive copy = new Archive(new MemoryStore());
        copy.prefetchReceipt("alice", "=request0");
        assertThat(copy.findReceipt("alice", "=request0")).isNull();

        copy.appendEncoded(archive.readEncoded(0, Integer.MAX_VALUE));

        assertThat(copy.findReceipt("alice", "=request0").reply()).isEqualTo(RUN.decisions.getFirst());
        copy.prefetchReceipt("alice", "=request0");
        assertThat(copy.findReceipt("alice", "=request0")).isNotNull();
    }

    @Test
    void searchesEachIndexInPages() {
        List<Decision> bobDecisions = RUN.decisions.reversed().stream()
                .filter(decision -> decision.user().equals("bob"))
                .toList();
        assertThat(readPages(new DecisionQuery(null, null, "bob", null, null, null, 4, null)))
                .isEqualTo(bobDecisions);
        assertThat(readPages(new DecisionQuery(null, null, null, "B", null, null, 3, null)))
                .isEqualTo(bobDecisions);
        assertThat(readPages(new DecisionQuery(null, null, null, null, "B.Q0", null, 1, null)))
                .isEqualTo(bobDecisions);
        assertThat(readPages(new DecisionQuery(null, null, "alice", "B", null, null, 4, null)))
                .isEmpty();
        assertThat(readPages(new DecisionQuery(
                        RUN.decisions.get(2).wallTimeMs(),
                        RUN.decisions.get(9).wallTimeMs(),
                        null,
                        null,
                        null,
                        null,
                        4,
                        null)))
                .isEqualTo(RUN.decisions.subList(2, 9).reversed());
    }

    @Test
    void listsInLogOrderAfterWallClockStep() {
        Decision first = RUN.decisions.getFirst();
        List<ArchiveEntry> entries = new ArrayList<>(RUN.entries);
        String steppedEntry = Json.format(entries.getFirst())
                .replace("\"wallTimeMs\" : " + first.wallTimeMs(), "\"wallTimeMs\" : 9999999999");
        entries.set(0, Json.read(steppedEntry.getBytes(UTF_8), ArchiveEntry.class));
        assertThat(ArchivedRun.createArchive(entries)
                        .searchDecisions(DecisionQuery.ALL)
                        .decisions()
                        .getLast()
                        .wallTimeMs())
                .isEqualTo(9_999_999_999L);
    }

    @Test
    void copyInChunksHasSameHashChain() {
        Archive copy = new Archive(new MemoryStore());
        while (copy.getLastVersion() < archive.getLastVersion()) {
            copy.appendEncoded(archive.readEncoded(copy.getLastVersion(), 2_000));
        }
        assertThat(copy.verifyHashChain())
                .isEqualTo(archive.verifyHashChain())
                .isEqualTo(ArchivedRun.createArchive(RUN.entries).verifyHashChain());
    }

    @Test
    void exportsFormulasAsText() throws IOException {
        assertThat(exportDecisions(DecisionExport.CSV)).hasLineCount(13).contains("\"'=request0\"", "\"EXPIRED\"");
        assertThat(exportDecisions(DecisionExport.JSONL))
                .hasLineCount(12)
                .contains("\"requestId\":\"=request0\"", "\"permitState\":\"EXPIRED\"");
    }

    @Test
    void exportsTheBasisAndThePermitDetail() throws IOException {
        String detail = "The drive is blocked.";
        archive.close();
        archive = ArchivedRun.createArchive(RUN.entries.stream()
                .map(entry -> Json.format(entry).replace("\"detail\" : \"\"", "\"detail\" : \"" + detail + "\""))
                .map(text -> Json.read(text.getBytes(UTF_8), ArchiveEntry.class))
                .toList());

        assertThat(exportDecisions(DecisionExport.CSV))
                .contains("\"basis\",\"permitDetail\"", "\"Permitted because", detail);
        assertThat(exportDecisions(DecisionExport.JSONL)).contains("\"permitDetail\":\"" + detail);
    }

    @Test
    void exportsLocalTimesWithSemicolons() throws IOException {
        ZoneOffset zone = ZoneOffset.ofHours(5);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Instant time = Instant.ofEpochMilli(archive.searchDecisions(DecisionQuery.ALL)
                .decisions()
                .getFirst()
                .wallTimeMs());

        DecisionExport.CSV.writeDecisions(archive, DecisionQuery.ALL, new DecisionExport.CsvStyle(zone, true), output);

        assertThat(output.toString(UTF_8)).contains(";\"%1$tF %1$tT\";".formatted(time.atZone(zone)));
    }

    @Test
    void exportsASynchronizingCloseAsSuch() throws IOException {
        archive.close();
        String entry = Json.format(RUN.entries.getFirst())
                .replace("\"OPEN\"", "\"CLOSE\"")
                .replace("\"synchronize\" : false", "\"synchronize\" : true");
        archive = ArchivedRun.createArchive(List.of(Json.read(entry.getBytes(UTF_8), ArchiveEntry.class)));

        assertThat(exportDecisions(DecisionExport.CSV)).contains("\"A.Q0\",\"SYNCHRONIZE\"");
    }

    @Test
    void startsTheMovementsOfASwitchWithItsUnarchivedOneExactlyOnce() {
        Movement closing = new Movement("Q", "A", Action.CLOSE, Movement.Cause.UNCOMMANDED, null, null, 5, 0, 0, 0);
        Movement opening = new Movement("Q", "A", Action.OPEN, Movement.Cause.UNCOMMANDED, null, null, 5, 0, 0, 70);
        Archive limited = ArchivedRun.createArchive(
                List.of(new ArchiveEntry(5, 0, null, List.of(new Event(5, 0, closing)), null)));

        MovementPage first = limited.searchMovements(new SwitchEventQuery(null, "Q", 1, null), null, opening);
        assertThat(first.movements()).containsExactly(opening);
        assertThat(limited.searchMovements(new SwitchEventQuery(null, "Q", 1, first.nextCursor()), null)
                        .movements())
                .containsExactly(closing);

        limited.append(List.of(new ArchiveEntry(9, 0, null, List.of(new Event(9, 0, opening)), null)));
        assertThat(limited.searchMovements(new SwitchEventQuery(null, "Q", 10, null), null, opening)
                        .movements())
                .containsExactly(opening, closing);
    }

    @Test
    void backupEndsAtItsSnapshotAndDetectsDamage() throws IOException {
        byte[] snapshot = {1, 2, 3};
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        BackupFile.write(backup, RUN.entries.get(1).networkVersion(), snapshot, archive);
        String expectedHash =
                ArchivedRun.createArchive(RUN.entries.subList(0, 2)).verifyHashChain();

        MutationFuzzer.fuzzDecoder(backup.toByteArray(), bytes -> {
            Archive restored = new Archive(new MemoryStore());
            assertThat(BackupFile.read(new ByteArrayInputStream(bytes), restored))
                    .isEqualTo(snapshot);
            assertThat(restored.verifyHashChain()).isEqualTo(expectedHash);
        });
    }

    @Test
    void refusesUnknownFormatVersion() {
        MemoryStore store = new MemoryStore();
        store.write(List.of(new Row(Keys.FORMAT.createKey(), Keys.encodeNumber(2))));
        assertThatThrownBy(() -> new Archive(store)).hasMessage("the archive has format version 2, expected 1");
    }

    private List<Decision> readPages(DecisionQuery query) {
        DecisionPage page = archive.searchDecisions(query);
        List<Decision> decisions = new ArrayList<>(page.decisions());
        if (page.nextCursor() != null) {
            decisions.addAll(readPages(query.withCursor(page.nextCursor())));
        }
        return decisions;
    }

    private String exportDecisions(DecisionExport format) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        format.writeDecisions(archive, new DecisionQuery(null, null, null, null, null, null, 5, null), output);
        return output.toString(UTF_8);
    }
}
