package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.EntryContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Runs seeded random histories of requests, field events, faults and leader changes. Beside the checks here, {@link
 * TestInterlock} asserts that a follower, at times rebuilt from a snapshot, verifies each entry and yields equal effects.
 */
class RandomHistoryTest {
    private static final int SEED_COUNT = 100;
    private static final int STEP_COUNT = 1_500;

    @Test
    void causesNoAccidentAndUsesEachPermitOnce() {
        int executionCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                history.runStep();
            }
            assertThat(history.interlock.getFieldCommands())
                    .extracting(FieldCommand::permitId)
                    .doesNotHaveDuplicates();
            executionCount += history.executionCount;
        }
        System.out.printf("%d commands were executed%n", executionCount);
        assertThat(executionCount).isGreaterThan(SEED_COUNT * 30);
    }

    /** Each reader jumps among the versions, also across models and terms, while the writer continues. */
    @Test
    void keepsEachPublishedVersionUnchangedForOtherThreads() {
        record Sample(StateVersion version, StateSnapshot expected) {}
        for (int seed = 0; seed < 10; seed++) {
            History history = new History(seed);
            Random random = new Random(seed);
            List<Sample> samples = new ArrayList<>();
            List<CompletableFuture<InterlockState>> readers = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                readers.add(CompletableFuture.completedFuture(
                        history.interlock.getState().copy()));
            }
            for (int step = 0; step < STEP_COUNT; step++) {
                history.runStep();
                InterlockState state = history.interlock.getState();
                samples.add(new Sample(state.publishVersion(), state.createSnapshot()));
                readers.replaceAll(reader -> {
                    Sample sample =
                            random.nextBoolean() ? samples.getLast() : samples.get(random.nextInt(samples.size()));
                    return reader.thenApplyAsync(view -> {
                        view.moveToVersion(sample.version());
                        assertThat(view.createSnapshot()).isEqualTo(sample.expected());
                        return view;
                    });
                });
            }
            readers.forEach(CompletableFuture::join);
        }
    }

    private static final class History {
        private final ModelDefinition definition = StateFixtures.createNetwork().buildDefinition();
        private final TestInterlock interlock = new TestInterlock(definition);
        private final List<Decision> permits = new ArrayList<>();
        private final List<Decision> commandsInField = new ArrayList<>();
        private final long seed;
        private final Random random;
        private int executionCount;

        History(long seed) {
            this.seed = seed;
            random = new Random(seed);
        }

        void runStep() {
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3, 4, 5, 6 -> requestPermit();
                case 7, 8, 9, 10 -> dispatchRecentPermit();
                case 11 -> recordDispatch(interlock.requestAndDispatch(selectDevice(), selectAction()));
                case 12, 13 -> resolveCommand();
                case 14, 15 -> interlock.advanceTime(1 + random.nextInt(random.nextInt(10) == 0 ? 40_000 : 1_000));
                case 16 -> interlock.reloadFollower();
                case 17 -> changeTags();
                case 18 -> interlock.connectStations();
                default -> injectFault();
            }
        }

        private void requestPermit() {
            Decision decision = interlock.requestPermit("bob", selectDevice(), selectAction());
            if (decision.outcome() == Outcome.REFUSED
                    && decision.reasons().stream()
                            .allMatch(reason -> reason.mode() == RuleMode.OVERRIDABLE && !reason.dependsOnUnknown())) {
                RuleOverride override = (RuleOverride) interlock.submitRequest(
                        "bob", new Request.RequestOverride(null, decision.decisionId(), "test"));
                interlock.submitRequest("carol", new Request.ApproveOverride(null, override.id()));
                decision = interlock.requestPermit("bob", decision.device(), decision.action(), override.id());
                StateFixtures.assertAccepted(decision);
                assertThat(interlock.getState().getOverrides()).isEmpty();
            }
            if (decision.outcome() == Outcome.PERMITTED) {
                permits.add(decision);
            }
        }

        private void dispatchRecentPermit() {
            if (!permits.isEmpty()) {
                recordDispatch(interlock.dispatchPermit(
                        selectElement(permits.subList(Math.max(0, permits.size() - 4), permits.size()))));
            }
        }

        private void recordDispatch(Decision decision) {
            if (decision.outcome() == Outcome.DISPATCHED) {
                assertThat(interlock.getNowMs() - decision.permit().issuedAtWallTimeMs())
                        .isLessThan(30_000);
                commandsInField.add(decision);
            }
        }

        /** Commands end in any order, so any unsafe subset of accepted commands can cause an accident. */
        private void resolveCommand() {
            if (commandsInField.isEmpty()) {
                return;
            }
            Decision decision = commandsInField.remove(random.nextInt(commandsInField.size()));
            int device = interlock.getState().getModel().getPoints().requireIndex(decision.device());
            boolean isOver = interlock.getState().getTopology().getOutstanding(device).stream()
                    .anyMatch(command -> command.permitId().equals(decision.permitId())
                            && command.phase() == OutstandingCommand.Phase.OVERDUE);
            interlock.connectStations();
            if (isOver || random.nextInt(8) == 0) {
                interlock.reportStatus(decision.station(), decision.permitId(), CommandStatus.NOT_EXECUTED);
                settlePermit(decision, PermitState.FAILED);
                return;
            }
            assertThat(FieldPositions.findAccident(interlock, decision))
                    .as("seed %d: %s", seed, decision)
                    .isNull();
            assertThat(interlock.getState().getTags()).extracting(Tag::device).doesNotContain(decision.device());
            boolean wasSpurDead = interlock.getFieldValue("a.VT") == PointValue.DEAD;
            interlock.executeInField(decision);
            FieldPositions.updateSensors(interlock);

            if (wasSpurDead && interlock.getFieldValue("a.VT") == PointValue.LIVE) {
                assertThat(interlock.getState().getTags())
                        .as("seed %d", seed)
                        .extracting(Tag::line)
                        .doesNotContain("SPUR");
            }
            executionCount++;
            settlePermit(decision, PermitState.COMPLETED);
        }

        /** A result that only a later epoch reports proves nothing about the command, so two users must release it. */
        private void settlePermit(Decision decision, PermitState reportedState) {
            long epoch = interlock.getState().findStationEpoch(decision.station());
            boolean isSameEpoch = interlock.getFieldCommands().stream()
                    .anyMatch(command ->
                            command.permitId().equals(decision.permitId()) && command.stationEpoch() == epoch);
            if (!isSameEpoch) {
                interlock.advanceTime(62_000);
                List.of("alice", "bob")
                        .forEach(user -> interlock.submitRequest(
                                user, new Request.ReleasePermit(null, decision.permitId(), "test", true)));
            }
            assertThat(interlock.getPermitState(decision))
                    .isEqualTo(isSameEpoch ? reportedState : PermitState.RELEASED);
        }

        private void changeTags() {
            List<Tag> tags = interlock.getState().getTags();
            TagKind kind = selectElement(List.of(TagKind.values()));
            boolean isOnDevice = kind == TagKind.DO_NOT_OPERATE;
            try {
                interlock.submitRequest(
                        "alice",
                        tags.isEmpty()
                                ? new Request.AddTag(
                                        null,
                                        kind,
                                        isOnDevice ? selectDevice() : null,
                                        null,
                                        isOnDevice ? null : "SPUR",
                                        "test")
                                : new Request.RemoveTag(null, tags.getFirst().id()));
            } catch (RejectedException e) {
                assertThat(e.getRejection().kind()).isEqualTo(Rejection.Kind.CONFLICT);
            }
        }

        private void injectFault() {
            String station = selectElement(definition.stations()).id();
            switch (random.nextInt(12)) {
                case 0, 1 -> interlock.advanceTime(3_000, station);
                case 2 -> interlock.restartStation(station);
                case 3 -> List.of("g1", "g2").forEach(gateway -> interlock.disconnectStation(gateway, station));
                case 4 -> interlock.startTerm(31_000);
                case 5 ->
                    interlock
                            .getDecider()
                            .decideRestore(new EntryContent.Restore(
                                    interlock.getState().getIncarnation() + 1, "test"));
                case 6 ->
                    interlock.approveChange(interlock.proposeModel(StateFixtures.createNetwork()
                            .selectStation(station)
                            .addSensor("spare", "spare")
                            .buildDefinition()));
                case 7 -> interlock.applyChange(new AdminAction.SuspendSensor("a.VT", 5));
                default -> interlock.startTerm(random.nextInt(200));
            }
        }

        private String selectDevice() {
            return selectElement(definition.switches()).id();
        }

        private Action selectAction() {
            return random.nextBoolean() ? Action.OPEN : Action.CLOSE;
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
