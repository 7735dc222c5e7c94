package io.interlock.core.state.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.MissedEvents;
import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.table.Transaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTableTest {
    private static final GridModel MODEL = new TestNetworkBuilder()
            .addBreaker("Q0", "bus", "stub", Position.OPEN)
            .buildModel();
    private static final StreamRecord.RelayStarted CLAIM = new StreamRecord.RelayStarted(null, true);

    private RelayTable table = new RelayTable(null);
    private Transaction transaction = new Transaction(1, 0, 0, StreamRecord.FORMAT_LEVEL);

    @Test
    void claimUnderAnOutdatedGrantTakesNothing() {
        addEvents(1, 1, 2);

        table.applyStart("A", 2, CLAIM, false, 0);

        assertThat(table.findCurrentBuffer("A", 1).events()).hasSize(2);
    }

    @Test
    void lateEventsThatItsScadaHasNotAcknowledgedReachTheJournalAcrossASnapshot() {
        addEvents(1, 1, 2);
        table.applyStart("A", 2, CLAIM, true, 0);
        addEvents(1, 3, 5);
        table.applyCursor("A", 1, new StreamRecord.RelayCursor(2, true), 0);
        table = new RelayTable(table.createSnapshot());

        assertThat(reportMissedEventsAt(5_000)).isEmpty();
        assertThat(reportMissedEventsAt(5_001)).containsExactly("04", "05");
        assertThat(table.findCurrentBuffer("A", 2).listInheritedEvents())
                .map(RelayedEvent::toString)
                .containsExactly("01", "02");
    }

    @Test
    void restoreLeavesTheEventsToTheJournalInBoundedEntries() {
        addEvents(1, 1, 6_000);

        table.applyRestore();

        assertThat(reportMissedEventsAt(0)).hasSize(5_000);
        assertThat(reportMissedEventsAt(0)).hasSize(1_000);
        assertThat(table.createSnapshot()).isNull();
    }

    @Test
    void boundsTheBytesOfAllBuffersAndKeepsTheShareOfEach() {
        RelayedEvent event = new RelayedEvent(new byte[100_000], 1);
        IntStream.range(0, 20).forEach(station -> table.applyStart("S" + station, 1, CLAIM, true, 0));
        for (int station = 0; station < 20; station++) {
            for (int index = 0; index < 1_000; index++) {
                table.applyEvent("S" + station, 1, event, MODEL, transaction);
            }
        }

        List<RelayBuffer> buffers = table.createSnapshot().currentBuffers();
        assertThat(buffers)
                .allMatch(buffer -> buffer.byteCount() + event.bytes().length > RelayTable.MAX_TOTAL_BYTES / 20);
        assertThat(buffers.stream().mapToLong(RelayBuffer::byteCount).sum())
                .isLessThanOrEqualTo(2 * RelayTable.MAX_TOTAL_BYTES);
    }

    private void addEvents(long streamId, int firstNumber, int lastNumber) {
        IntStream.rangeClosed(firstNumber, lastNumber)
                .forEach(number -> table.applyEvent(
                        "A", streamId, new RelayedEvent(new byte[] {(byte) number}, 1), MODEL, transaction));
    }

    private List<String> reportMissedEventsAt(long logTimeMs) {
        transaction = new Transaction(1, logTimeMs, 0, StreamRecord.FORMAT_LEVEL);
        table.reportMissedEvents(MODEL, transaction);
        return transaction.getEvents().stream()
                .flatMap(event -> ((MissedEvents) event.resource()).frames().stream())
                .toList();
    }
}
