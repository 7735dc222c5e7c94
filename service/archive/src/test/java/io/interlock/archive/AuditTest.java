package io.interlock.archive;

import static io.interlock.archive.audit.ArchiveAuditor.auditArchive;
import static io.interlock.archive.audit.DecisionExplanation.explainDecision;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.audit.AuditReport;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Reading;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest {
    private final ArchivedRun run = new ArchivedRun(Duration.ofDays(1));
    private final Archive archive = ArchivedRun.createArchive(run.entries);

    @Test
    void replaysEveryDecision() {
        AuditReport report = auditArchive(archive, run.history);
        assertThat(report.mismatches()).isEmpty();
        assertThat(report.replayedDecisionCount())
                .isEqualTo(report.decisionCount())
                .isEqualTo(12);
    }

    @Test
    void retentionDeletesHistoryButNoDecision() {
        History history = new ArchivedRun(Duration.ofMinutes(40)).history;
        AuditReport report = auditArchive(archive, history);
        assertThat(report.mismatches()).isEmpty();
        assertThat(report.replayedDecisionCount()).isBetween(4L, 7L);
        assertThat(explainDecision(archive, history, run.decisions.getFirst().decisionId())
                        .replay())
                .isNull();
        assertThat(explainDecision(archive, history, run.decisions.getLast().decisionId())
                        .replay()
                        .readings())
                .containsEntry("B.Q0", Reading.CLOSED);
    }

    @Test
    void detectsEditedEntry() {
        MemoryStore store = new MemoryStore();
        Archive edited = new Archive(store);
        edited.append(run.entries);
        StoredEntry entry = edited.findEntry(run.entries.getFirst().networkVersion());
        store.write(List.of(
                new StoredEntry(entry.networkVersion(), entry.hash(), replaceText(entry.payload(), "alice", "carol"))
                        .toRow()));
        assertThat(auditArchive(edited, run.history).mismatches())
                .containsExactly("the hash chain of the archive breaks at network version " + entry.networkVersion());
    }

    @Test
    void detectsRemovedEntryInRebuiltHashChain() {
        ArchiveEntry removed = run.entries.remove(2);
        assertThat(auditArchive(ArchivedRun.createArchive(run.entries), run.history)
                        .mismatches())
                .containsExactly("the archive differs from the log at network version " + removed.networkVersion());
    }

    @Test
    void detectsDecisionThatDoesNotFollowFromItsReadings() {
        List<History.Item> editedEntries = new ArrayList<>();
        run.history.scanItems(0, item -> item.isCheckpoint() || editedEntries.add(reportBreakersOpen(item)));
        run.history.append(editedEntries);
        assertThat(auditArchive(archive, run.history).mismatches())
                .hasSize(12)
                .allMatch(text -> text.contains("ALREADY_IN_POSITION"));
    }

    private static History.Item reportBreakersOpen(History.Item item) {
        byte[] json =
                replaceText(Json.write(BinaryCodec.decode(item.bytes(), LogEntry.class)), "\"CLOSED\"", "\"OPEN\"");
        return History.Item.ofEntry(item.networkVersion(), BinaryCodec.encode(Json.read(json, LogEntry.class)));
    }

    private static byte[] replaceText(byte[] bytes, String oldText, String newText) {
        return new String(bytes, ISO_8859_1).replace(oldText, newText).getBytes(ISO_8859_1);
    }
}
