package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.table.TrackedPermit;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The permit table applies the restarts of several terms lazily. A replica that loads a snapshot has them all applied. */
class TimerRestartTest {
    private static final List<String> DEVICES = List.of("tie1", "extension", "a.Q0", "b.Q0", "c.Q0");

    @Test
    void movesEachWindowByTheUnprovenTimeOfAllTerms() {
        TestInterlock interlock = StateFixtures.createInterlock();
        Decision decision = interlock.requestAndDispatch("c.Q0", Action.CLOSE);
        long windowEndMs = interlock
                .getState()
                .getTables()
                .permits()
                .findPermit(decision.permitId())
                .getWindowEndMs();

        interlock.startTerm(300, 100);
        interlock.startTerm(50, 0);
        interlock.startTerm(10, 30);

        assertThat(interlock
                        .getState()
                        .getTables()
                        .permits()
                        .findPermit(decision.permitId())
                        .getWindowEndMs())
                .isEqualTo(windowEndMs + 200 + 50 - 20);
    }

    @Test
    void firesEachTimerWhenAReplicaWithCurrentTimersDoes() {
        int endedWindowCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            TestInterlock interlock = StateFixtures.createInterlock();
            for (int step = 0; step < 60; step++) {
                switch (random.nextInt(4)) {
                    case 0 -> dispatchAndMaybeAcknowledge(interlock, random);
                    case 1 -> interlock.startTerm(random.nextInt(3_000), random.nextInt(1_000));
                    default -> interlock.advanceTime(random.nextInt(4_000));
                }
                compareWithSnapshot(interlock.getState(), interlock.getModels(), random);
            }
            endedWindowCount += interlock.getState().getTables().permits().getPermits().stream()
                    .filter(TrackedPermit::unprotected)
                    .toList()
                    .size();
        }
        assertThat(endedWindowCount).isGreaterThan(40);
    }

    private static void dispatchAndMaybeAcknowledge(TestInterlock interlock, Random random) {
        String device = DEVICES.get(random.nextInt(DEVICES.size()));
        Decision decision = interlock.requestAndDispatch(device, Action.CLOSE);
        if (decision.outcome() == Outcome.DISPATCHED && random.nextBoolean()) {
            interlock.reportAcknowledgement(decision, true, null);
        }
    }

    private static void compareWithSnapshot(InterlockState state, ModelCache models, Random random) {
        InterlockState lazy = state.copy();
        InterlockState loaded = InterlockState.fromSnapshot(state.createSnapshot(), models);
        assertThat(TestInterlock.listOutstanding(lazy)).isEqualTo(TestInterlock.listOutstanding(loaded));
        for (int count = 0; count < 8; count++) {
            long timeMs = lazy.getLogTimeMs() + random.nextInt(3_000);
            LogEntry tick = new LogEntry(lazy.getTerm(), lazy.getVersion(), timeMs, 0, new EntryContent.Tick());
            assertThat(lazy.isTimerDue(timeMs)).isEqualTo(loaded.isTimerDue(timeMs));
            assertThat(lazy.applyEntry(tick, tick.term())).isEqualTo(loaded.applyEntry(tick, tick.term()));
            assertThat(lazy.createSnapshot()).isEqualTo(loaded.createSnapshot());
        }
    }
}
