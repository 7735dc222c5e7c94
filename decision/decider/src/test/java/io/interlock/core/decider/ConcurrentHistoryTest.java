package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Logs concurrent checks in random orders, between movements, tags and cancellations, and sometimes hides a pending command
 * from later checks, or shows them an arbitrary one that is never logged. No command may cause an accident in any order of movement. Where only commands were concurrent, the
 * approved ones must also pass the full check one after another, in the order of their checks.
 */
class ConcurrentHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("concurrent.seeds", 20);

    @Test
    void approvesOnlyWhatTheFullCheckApprovesInTheOrderOfTheChecks() {
        int concurrentCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            for (int round = 0; round < 30; round++) {
                InterlockState serial = history.interlock.getState().copy();
                history.approvals.clear();
                for (int step = 0; step < 30; step++) {
                    history.runCommandStep();
                }
                history.logAllResults();
                replaySerially(serial, history.approvals, seed);
                history.endAllCommands();
            }
            concurrentCount += history.concurrentCount;
        }
        assertThat(concurrentCount).isGreaterThan(20 * SEED_COUNT);
    }

    @Test
    void causesNoAccidentInAnyOrderOfEntriesAndMovements() {
        int concurrentCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            for (int step = 0; step < 1_500; step++) {
                switch (history.random.nextInt(20)) {
                    case 0, 1 -> history.executeCommand();
                    case 2 -> history.cancelPermit();
                    case 3 -> history.interlock.advanceTime(1 + history.random.nextInt(200));
                    case 4 -> history.changeTags();
                    default -> history.runCommandStep();
                }
            }
            concurrentCount += history.concurrentCount;
        }
        assertThat(concurrentCount).isGreaterThan(20 * SEED_COUNT);
    }

    private static void replaySerially(InterlockState state, List<EntryContent.Answer> approvals, int seed) {
        Decider decider = new Decider(new StateWriter(state), state.getTerm(), ArchiveLookup.EMPTY, applied -> {});
        Map<String, String> serialIdById = new HashMap<>();
        approvals.sort(Comparator.comparingLong(answer -> answer.check().sequence()));
        for (EntryContent.Answer answer : approvals) {
            Decision decision = (Decision) answer.receipt().reply();
            Request request = answer.receipt().submission().request() instanceof Request.Dispatch dispatch
                    ? new Request.Dispatch(dispatch.requestId(), serialIdById.get(dispatch.permitId()))
                    : answer.receipt().submission().request();
            Decision expected = (Decision)
                    decider.decideRequest(new Submission("alice", request)).reply();
            assertThat(decision.outcome()).as("seed %d: %s", seed, expected).isEqualTo(expected.outcome());
            serialIdById.put(decision.permitId(), expected.permitId());
        }
    }

    private static final class History {
        final TestInterlock interlock;
        final Random random;
        final List<EntryContent.Answer> approvals = new ArrayList<>();
        private final ConcurrentLeader leader;
        private final List<CheckResult> results = new ArrayList<>();
        private final List<Decision> commandsInField = new ArrayList<>();
        private final int seed;
        int concurrentCount;

        History(int seed) {
            this.seed = seed;
            random = new Random(seed);
            interlock = switch (seed % 3) {
                case 0 -> StateFixtures.createInterlock();
                case 1 -> StateFixtures.createRing(FormatLevel.NEWEST);
                default -> StateFixtures.createParallelPaths();
            };
            leader = new ConcurrentLeader(interlock);
        }

        void runCommandStep() {
            int choice = random.nextInt(20);
            List<Permit> issued = listIssuedPermits();
            if (choice < 10) {
                String device = selectDevice();
                String other = selectDevice();
                Runnable refusal = random.nextInt(3) > 0 || other.equals(device)
                        ? () -> {}
                        : leader.startCheck(other, selectAction(other), random.nextBoolean());
                results.add(leader.checkCommand(device, selectAction(device), random.nextBoolean()));
                refusal.run();
            } else if (choice < 13 && !issued.isEmpty()) {
                results.add(leader.checkDispatch(selectElement(issued).id()));
            } else if (choice == 13 && !results.isEmpty()) {
                leader.dropResult(selectElement(results));
            } else if (!results.isEmpty()) {
                logRandomResult();
            }
            while (results.size() > 6) {
                logRandomResult();
            }
        }

        void logAllResults() {
            while (!results.isEmpty()) {
                logRandomResult();
            }
        }

        void endAllCommands() {
            while (!commandsInField.isEmpty()) {
                executeCommand();
            }
            while (!listIssuedPermits().isEmpty()) {
                cancelPermit();
            }
        }

        void executeCommand() {
            if (!commandsInField.isEmpty()) {
                Decision decision = commandsInField.remove(random.nextInt(commandsInField.size()));
                assertThat(FieldPositions.findAccident(interlock, decision))
                        .as("seed %d: %s", seed, decision)
                        .isNull();
                assertThat(interlock.getState().getTags())
                        .extracting(Tag::device)
                        .doesNotContain(decision.device());
                interlock.executeInField(decision);
                FieldPositions.updateSensors(interlock);
            }
        }

        void cancelPermit() {
            List<Permit> issued = listIssuedPermits();
            if (!issued.isEmpty()) {
                interlock.submitRequest(
                        "alice",
                        new Request.CancelPermit(null, selectElement(issued).id()));
            }
        }

        void changeTags() {
            List<Tag> tags = interlock.getState().getTags();
            try {
                interlock.submitRequest(
                        "alice",
                        tags.isEmpty()
                                ? new Request.AddTag(null, TagKind.DO_NOT_OPERATE, selectDevice(), null, null, "test")
                                : new Request.RemoveTag(null, tags.getFirst().id()));
            } catch (RejectedException e) {
                assertThat(e.getRejection().kind()).isEqualTo(Rejection.Kind.CONFLICT);
            }
        }

        private void logRandomResult() {
            Decision decision = leader.logResult(results.remove(random.nextInt(results.size())));
            if (decision != null && decision.outcome() != Outcome.REFUSED) {
                EntryContent.Answer answer =
                        (EntryContent.Answer) interlock.getLastEntry().content();
                approvals.add(answer);
                concurrentCount += answer.check().pendingCommands().isEmpty() ? 0 : 1;
                if (decision.outcome() == Outcome.DISPATCHED) {
                    commandsInField.add(decision);
                }
            }
        }

        private List<Permit> listIssuedPermits() {
            return interlock.getState().getOutstandingPermits().stream()
                    .filter(permit -> permit.state() == PermitState.ISSUED)
                    .toList();
        }

        private Action selectAction(String device) {
            return interlock.getReading(device) == Reading.OPEN ? Action.CLOSE : Action.OPEN;
        }

        private String selectDevice() {
            return selectElement(interlock.getState().getModel().getDefinition().switches())
                    .id();
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
