package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.testing.KnownBugs;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replay runs in the replica's heap, so each collection that it causes pauses the state thread too. */
class ReplayAllocationTest {
    /** That of a replica with 420 stations. */
    private static final long YOUNG_GENERATION_BYTES = 190L << 20;

    private static final int LOG_BYTES = 14 << 20;

    @Test
    void fillsTheYoungGenerationWithOneReplay() {
        History history = new ArchivedRun(Duration.ofDays(1)).history;
        StateReplayer replayer = new StateReplayer(history, new ModelCache(ModelCodec::decodeModel));
        long firstVersion = replayer.getRange().last().networkVersion();
        long term = replayer.queryState(firstVersion, InterlockState::getTerm);
        long logTimeMs = replayer.queryState(firstVersion, InterlockState::getLogTimeMs);
        long lastVersion = firstVersion;
        for (long byteCount = 0; byteCount < LOG_BYTES; ) {
            byte[] entry = BinaryCodec.encode(new LogEntry(term, lastVersion, logTimeMs, 0, new EntryContent.Tick()));
            history.append(List.of(History.Item.ofEntry(++lastVersion, entry)));
            byteCount += entry.length;
        }
        // These entries are too few for a checkpoint, so a replica would replay them all.
        history.offerCheckpoint(lastVersion, 0, new byte[1]);
        assertThat(history.findCheckpointVersion(lastVersion)).isLessThanOrEqualTo(firstVersion);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(replayer.queryState(lastVersion, InterlockState::getVersion)).isEqualTo(lastVersion);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        KnownBugs.expectFailure("known bug 28", () -> assertThat(allocatedBytes).isLessThan(YOUNG_GENERATION_BYTES));
    }
}
