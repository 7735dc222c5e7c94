package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.audit.StateReplayer;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Decision;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.http.ReplayRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateReplayerTest {
    private final ArchivedRun run = new ArchivedRun(Duration.ofDays(1));

    @Test
    void rebuildsEachStateInAnyOrder() {
        StateReplayer replayer = createReplayer(run.history);
        List<Long> versions = new ArrayList<>(run.snapshotsByVersion.keySet());
        Collections.shuffle(versions, new Random(1));

        for (long version : versions) {
            assertThat(replayer.queryState(version, InterlockState::createSnapshot))
                    .isEqualTo(run.snapshotsByVersion.get(version));
        }
    }

    @Test
    void resolvesATimeToTheLastVersionBeforeIt() {
        StateReplayer replayer = createReplayer(run.history);
        Decision decision = run.decisions.get(5);

        assertThat(replayer.resolveTime(decision.wallTimeMs() + 999))
                .isEqualTo(new ReplayRange.Moment(decision.networkVersion() + 1, decision.wallTimeMs()));
        assertThat(replayer.resolveTime(decision.wallTimeMs() - 1).wallTimeMs())
                .isEqualTo(decision.wallTimeMs() - 1_000);
        assertThat(replayer.resolveTime(Long.MAX_VALUE))
                .isEqualTo(replayer.getRange().last());
    }

    @Test
    void namesTheRetainedPeriod() {
        StateReplayer replayer = createReplayer(new ArchivedRun(Duration.ofMinutes(40)).history);
        Decision expired = run.decisions.getFirst();

        assertThatThrownBy(() -> replayer.resolveTime(expired.wallTimeMs())).hasMessageContaining("history starts at");
        assertThatThrownBy(() -> replayer.resolveVersion(expired.networkVersion()))
                .hasMessageContaining("history starts at");
        assertThatThrownBy(() -> replayer.resolveVersion(999_999_999_999_999_999L))
                .hasMessageContaining("the newest is");
        long firstVersion = replayer.getRange().first().networkVersion();
        assertThat(replayer.queryState(firstVersion, InterlockState::getVersion))
                .isEqualTo(firstVersion);
    }

    @Test
    void neverPassesOffTheStateBeforeAGapAsOneInsideIt() {
        long missingVersion = run.decisions.get(3).networkVersion();
        long resumeVersion =
                run.history.findCheckpointVersion(run.decisions.get(8).networkVersion());
        History history = new History(new MemoryStore(), Duration.ofDays(1), Long.MAX_VALUE);
        run.history.scanItems(0, item -> {
            if (item.isCheckpoint() && item.networkVersion() == resumeVersion) {
                history.addCheckpoint(resumeVersion, 0, item.bytes());
            } else if (!item.isCheckpoint()
                    && (item.networkVersion() < missingVersion || item.networkVersion() > resumeVersion)) {
                history.append(List.of(item));
            }
            return true;
        });
        StateReplayer replayer = createReplayer(history);

        assertThatThrownBy(() -> replayer.resolveTime(run.decisions.get(4).wallTimeMs()))
                .hasMessageContaining("has a gap");
        assertThatThrownBy(() -> replayer.resolveVersion(missingVersion)).hasMessageContaining("has a gap");
        assertThatThrownBy(() -> replayer.queryState(missingVersion, InterlockState::getVersion))
                .hasMessageContaining("lacks version");
        assertThat(replayer.queryState(
                        replayer.resolveVersion(resumeVersion).networkVersion(), InterlockState::createSnapshot))
                .isEqualTo(run.snapshotsByVersion.get(resumeVersion));
    }

    @Test
    void discardsItsStateWhenARecoveryRemovesThatVersion() {
        StateReplayer replayer = createReplayer(run.history);
        long version = run.decisions.getLast().networkVersion();
        assertThat(replayer.queryState(version, InterlockState::getVersion)).isEqualTo(version);

        run.history.removeItemsFrom(version - 1);

        assertThatThrownBy(() -> replayer.queryState(version, InterlockState::getVersion))
                .hasMessageContaining("lacks version");
    }

    @Test
    void keepsACheckpointAfterABoundedAmountOfEntries() {
        History history = new History(new MemoryStore(), Duration.ofDays(1), Long.MAX_VALUE);
        byte[] entry = new byte[12 << 20];
        for (long version = 1; version <= 4; version++) {
            history.append(List.of(History.Item.ofEntry(version, entry)));
            history.offerCheckpoint(version, 0, new byte[1]);
        }

        assertThat(Stream.of(2L, 4L).map(history::findCheckpointVersion)).containsExactly(1L, 3L);
    }

    private static StateReplayer createReplayer(History history) {
        return new StateReplayer(history, new ModelCache(ModelCodec::decodeModel));
    }
}
