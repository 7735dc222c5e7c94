package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.archiving.ArchiveWriter;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplayClockStepTest {
    @Test
    void resolvesATimeAfterALeaderWithAFastClock() {
        History history = new History(new MemoryStore(), Duration.ofDays(1), Long.MAX_VALUE);
        ArchiveWriter writer = new ArchiveWriter(new Archive(new MemoryStore()), history);
        for (long version = 1; version <= 20; version++) {
            long wallTimeMs = version * 500 + (version >= 4 && version <= 15 ? 3_600_000 : 0);
            LogEntry entry = new LogEntry(1, version - 1, version * 500, wallTimeMs, new EntryContent.Tick());
            writer.enqueueEntry(History.Item.ofEntry(version, BinaryCodec.encode(entry)), wallTimeMs, null);
            writer.scheduleWrite(Runnable::run);
        }
        StateReplayer replayer = new StateReplayer(history, new ModelCache(ModelCodec::decodeModel));

        assertThat(Stream.of(1_200L, 3_603_100L, 9_100L)
                        .map(time -> replayer.resolveTime(time).networkVersion()))
                .containsExactly(2L, 6L, 18L);
    }
}
