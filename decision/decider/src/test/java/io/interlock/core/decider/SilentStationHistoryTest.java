package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Random histories in which stations fall silent and breakers trip between issue, dispatch and completion. After each
 * step, every subset of the commands under way must leave each of them physically safe. A command is excused only once a
 * trip alone has made it unsafe, or once an opening was accepted during an unreported trip after its dispatch.
 */
class SilentStationHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("history.seeds", 150);
    private static final int STEP_COUNT = 300;
    private static final int MAX_OPERATION_COUNT = 5;
    private static final List<String> STATIONS = List.of("A", "B", "C");

    @Test
    void acceptsNoCommandsThatAreHazardousInAnyOrder() {
        Map<String, Integer> counts = new TreeMap<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed, counts);
            for (int step = 0; step < STEP_COUNT; step++) {
                history.runStep();
            }
        }
        System.out.println(counts);
        assertThat(counts)
                .containsOnlyKeys("dispatch", "opening at a silent station", "preemption", "harmful trip", "hold");
        assertThat(counts.get("dispatch")).isGreaterThan(20 * SEED_COUNT);
    }

    /** A dispatched command that has yet to move its device. */
    private static final class Operation {
        final Decision decision;
        final long endMs;
        final Set<String> stationsWithUnreportedTrip = new HashSet<>();
        boolean isExcused;

        Operation(Decision decision, long endMs) {
            this.decision = decision;
            this.endMs = endMs;
        }
    }

    private static final class History {
        private final TestInterlock interlock = StateFixtures.createRing(FormatLevel.NEWEST);
        private final GridModel model = interlock.getState().getModel();
        private final List<Decision> permits = new ArrayList<>();
        private final List<Operation> operations = new ArrayList<>();

        /** For each silent station, the ids of the permits that it has executed since. */
        private final Map<String, List<String>> silentStations = new TreeMap<>();

        private final int seed;
        private final SplittableRandom random;
        private final Map<String, Integer> counts;

        History(int seed, Map<String, Integer> counts) {
            this.seed = seed;
            this.counts = counts;
            random = new SplittableRandom(seed);
        }

        void runStep() {
            ModelDefinition.Switch device = model.getSwitch(random.nextInt(model.getSwitchCount()));
            boolean isClosed = interlock.getFieldValue(device.id()) == PointValue.CLOSED;
            Action action = isClosed && random.nextBoolean() ? OPEN : CLOSE;
            switch (random.nextInt(24)) {
                case 0, 1, 2, 3, 4 -> requestPermit(device.id(), action);
                case 5, 6 -> {
                    if (!permits.isEmpty()) {
                        recordDecision(interlock.dispatchPermit(permits.remove(random.nextInt(permits.size()))));
                    }
                }
                case 7, 8 -> executeRandomOperation();
                case 9 -> silenceStation(device.station());
                case 10, 11, 12 -> reconnectStation(STATIONS.get(random.nextInt(STATIONS.size())));
                case 13 -> {
                    if (isClosed && device.kind() == SwitchKind.BREAKER) {
                        tripBreaker(device);
                    }
                }
                case 14 -> advanceTime(random.nextInt(8) == 0 ? 35_000 : 500);
                case 15 -> toggleHold();
                case 16 -> {
                    interlock.reloadFollower();
                    interlock.startTerm(0);
                }
                default -> recordDecision(interlock.requestAndDispatch(device.id(), action, device.synchroCheck()));
            }
        }

        private void requestPermit(String device, Action action) {
            Decision decision = interlock.requestPermit("bob", device, action);
            recordDecision(decision);
            if (decision.outcome() == Outcome.PERMITTED) {
                permits.add(decision);
            }
        }

        private void recordDecision(Decision decision) {
            decision.preemptedPermits().forEach(permit -> countEvent("preemption"));
            if (decision.outcome() != Outcome.DISPATCHED) {
                return;
            }
            countEvent("dispatch");
            boolean isBreaker = model.getSwitchKind(getDevice(decision)) == SwitchKind.BREAKER;
            boolean isOpening = isBreaker && decision.action() == OPEN;
            if (isOpening && silentStations.containsKey(decision.station())) {
                countEvent("opening at a silent station");
            }
            operations.add(new Operation(decision, interlock.getNowMs() + (isBreaker ? 12_000 : 32_000)));
            checkOperations(operation -> isOpening && !operation.stationsWithUnreportedTrip.isEmpty());
            if (operations.size() == MAX_OPERATION_COUNT) {
                executeRandomOperation();
            }
        }

        private void tripBreaker(ModelDefinition.Switch breaker) {
            moveDevice(breaker.id(), PointValue.OPEN);
            if (silentStations.containsKey(breaker.station())) {
                operations.forEach(operation -> operation.stationsWithUnreportedTrip.add(breaker.station()));
            }
            checkOperations(operation -> {
                countEvent("harmful trip");
                return true;
            });
        }

        private void toggleHold() {
            List<Tag> holds = interlock.getState().getTags();
            String node = random.nextBoolean()
                    ? "held"
                    : model.getNodes().getId(random.nextInt(model.getNodes().size()));
            try {
                interlock.submitRequest(
                        "carol",
                        holds.isEmpty()
                                ? new Request.AddTag(null, TagKind.HOLD, null, node, null, "crew")
                                : new Request.RemoveTag(null, holds.getFirst().id()));
                countEvent("hold");
            } catch (RejectedException e) {
                assertThat(e.getRejection().kind()).isEqualTo(Rejection.Kind.CONFLICT);
            }
            checkOperations(operation -> false);
        }

        private void checkOperations(Predicate<Operation> isExcusable) {
            for (int subset = 0; subset < 1 << operations.size(); subset++) {
                BitSet positions = FieldPositions.findClosedSwitches(interlock);
                List<Operation> remaining = new ArrayList<>();
                for (int index = 0; index < operations.size(); index++) {
                    Operation operation = operations.get(index);
                    if ((subset & (1 << index)) == 0) {
                        remaining.add(operation);
                    } else {
                        positions.set(getDevice(operation.decision), operation.decision.action() == CLOSE);
                    }
                }
                for (Operation operation : remaining) {
                    String hazard = operation.isExcused ? null : findHazard(positions, operation.decision);
                    if (hazard != null) {
                        operation.isExcused = isExcusable.test(operation);
                        assertThat(operation.isExcused)
                                .as("seed %d: %s by %s", seed, hazard, operation.decision)
                                .isTrue();
                    }
                }
            }
        }

        private String findHazard(BitSet positions, Decision decision) {
            BitSet after = (BitSet) positions.clone();
            after.set(getDevice(decision), decision.action() == CLOSE);
            boolean energizesHold = interlock.getState().getTags().stream()
                    .anyMatch(hold -> !FieldPositions.isLive(model, positions, hold.node())
                            && FieldPositions.isLive(model, after, hold.node()));
            return energizesHold ? "energized hold" : FieldPositions.findAccident(model, positions, decision);
        }

        private void executeRandomOperation() {
            if (!operations.isEmpty()) {
                executeOperation(operations.get(random.nextInt(operations.size())));
            }
        }

        private void executeOperation(Operation operation) {
            operations.remove(operation);
            Decision decision = operation.decision;
            if (silentStations.containsKey(decision.station())) {
                silentStations.get(decision.station()).add(decision.permitId());
            } else {
                interlock.reportStatus(decision.station(), decision.permitId(), CommandStatus.ACKNOWLEDGED);
            }
            moveDevice(decision.device(), decision.action() == CLOSE ? PointValue.CLOSED : PointValue.OPEN);
            checkOperations(other -> false);
        }

        private void moveDevice(String device, PointValue position) {
            changePoint(device, position);
            FieldPositions.updateSensors(interlock, this::changePoint);
        }

        private void changePoint(String point, PointValue value) {
            StationReport report = interlock.createChangeReport(point, value);
            if (!silentStations.containsKey(report.station())) {
                interlock.sendReports("g1", report);
            }
        }

        private void silenceStation(String station) {
            silentStations.putIfAbsent(station, new ArrayList<>());
            if (random.nextBoolean()) {
                advanceTime(2_100);
            } else {
                List.of("g1", "g2").forEach(gateway -> interlock.disconnectStation(gateway, station));
            }
        }

        private void reconnectStation(String station) {
            List<String> executedPermits = silentStations.remove(station);
            if (executedPermits != null) {
                interlock
                        .getDecider()
                        .decideTelemetry(new TelemetryBatch(
                                "g1",
                                List.of(interlock.createSnapshotReport(station)),
                                List.of(station),
                                List.of(),
                                false));
                executedPermits.forEach(permit -> interlock.reportStatus(station, permit, CommandStatus.ACKNOWLEDGED));
            }
        }

        private void advanceTime(long durationMs) {
            List.copyOf(operations).stream()
                    .filter(operation -> operation.endMs < interlock.getNowMs() + durationMs)
                    .forEach(this::executeOperation);
            interlock.advanceTime(durationMs, silentStations.keySet().toArray(String[]::new));
        }

        private int getDevice(Decision decision) {
            return model.getPoints().requireIndex(decision.device());
        }

        private void countEvent(String event) {
            counts.merge(event, 1, Integer::sum);
        }
    }
}
