package io.interlock.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.replication.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    private static final long RUN_ID = 7;

    @Test
    void keepsEverySyncedRecordThroughAPowerCutAtAnyOperation() throws IOException {
        for (int operationCount = 0; operationCount < 500; operationCount += 7) {
            SimulatedStorage storage = new SimulatedStorage(operationCount);
            WriteAheadLog log = new WriteAheadLog(storage);
            storage.failAfterOperations(operationCount);
            int syncedCount = 0;
            try {
                for (; ; syncedCount++) {
                    log.appendBatch(createBatch(syncedCount));
                }
            } catch (IOException expected) {
                storage.crash();
            }

            List<Long> indexes = recoverIndexes(storage);

            assertThat(indexes.size()).isBetween(syncedCount, syncedCount + 1);
            assertThat(indexes)
                    .isEqualTo(LongStream.range(0, indexes.size()).boxed().toList());
        }
    }

    @Test
    void continuesInANewFileAfterAFailedSync() throws IOException {
        SimulatedStorage storage = new SimulatedStorage(1);
        WriteAheadLog log = new WriteAheadLog(storage);
        log.appendBatch(createBatch(0));
        storage.failSyncs();
        assertThatThrownBy(() -> log.appendBatch(createBatch(1))).isInstanceOf(IOException.class);
        storage.clearFaults();

        log.appendBatch(createBatch(1));
        storage.crash();

        assertThat(recoverIndexes(storage).stream().distinct()).containsExactly(0L, 1L);
    }

    @Test
    void showsADamagedFrameAsAGapInTheIndexes() throws IOException {
        SimulatedStorage storage = new SimulatedStorage(1);
        WriteAheadLog log = new WriteAheadLog(storage);
        for (int index = 0; index < 3; index++) {
            log.appendBatch(createBatch(index));
        }
        Map<String, byte[]> files = storage.copyFiles();
        files.values().forEach(bytes -> bytes[bytes.length / 2] ^= 1);
        storage.replaceFiles(files);

        assertThat(new WriteAheadLog(storage).recoverBatches())
                .map(StreamBatch::firstIndex)
                .containsExactly(0L, 2L);
    }

    @Test
    void deletesOnlyCommittedFiles() throws IOException {
        SimulatedStorage storage = new SimulatedStorage(1);
        WriteAheadLog log = new WriteAheadLog(storage);
        for (int index = 0; index < 1_000; index++) {
            log.appendBatch(createBatch(index));
        }

        log.deleteCommittedFiles(600);
        assertThat(recoverIndexes(storage))
                .doesNotContain(0L)
                .containsAll(LongStream.range(600, 1_000).boxed().toList());

        WriteAheadLog restarted = new WriteAheadLog(storage);
        restarted.recoverBatches();
        restarted.appendBatch(createBatch(0));
        restarted.deleteRecoveredFiles();
        assertThat(recoverIndexes(storage)).containsExactly(0L);
    }

    /** Its only record has {@code index} as the stream id. */
    private static StreamBatch createBatch(long index) {
        return new StreamBatch(
                RUN_ID,
                index,
                List.of(new StreamRecord("A", index, new StreamRecord.SwitchEvent("Q0", Position.OPEN, null, false))));
    }

    private static List<Long> recoverIndexes(Storage storage) throws IOException {
        return new WriteAheadLog(storage)
                .recoverBatches().stream()
                        .flatMap(batch -> batch.records().stream())
                        .map(StreamRecord::streamId)
                        .toList();
    }
}
