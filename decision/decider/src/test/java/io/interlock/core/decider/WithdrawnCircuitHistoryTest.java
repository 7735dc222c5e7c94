package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random switching around a dead line of a generated grid, one of whose breakers has a withdrawn release. Commands overlap, become
 * overdue and are reported late, and points lose their quality. {@code -Dwithdrawals.seeds=N} sets the number of histories.
 */
class WithdrawnCircuitHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("withdrawals.seeds", 40);
    private static final int STEP_COUNT = 250;
    private static final int NEARBY_SWITCH_COUNT = 20;

    @Test
    void neverEnergizesTheLine() {
        assertThat(listEnergizingSeeds(RuleMode.OVERRIDABLE, SEED_COUNT)).isEmpty();
    }

    @Test
    void energizesTheLineWithoutTheRule() {
        assertThat(listEnergizingSeeds(RuleMode.DO_NOT_CHECK, 10)).hasSizeGreaterThan(2);
    }

    private static List<Integer> listEnergizingSeeds(RuleMode mode, int seedCount) {
        return IntStream.range(0, seedCount)
                .filter(seed -> new History(seed, mode).energizesLine())
                .boxed()
                .toList();
    }

    private static final class History {
        private final Random random;
        private final ModelDefinition model;
        private final TestInterlock interlock;
        private final PhysicalGrid physics;
        private final int lineNode;
        private final List<Integer> nearbySwitches;
        private final List<Decision> issued = new ArrayList<>();
        private final List<Decision> dispatched = new ArrayList<>();
        private final List<Decision> unreported = new ArrayList<>();

        History(int seed, RuleMode mode) {
            random = new Random(seed);
            ModelDefinition generated = GridGenerator.generate(12, seed % 8);
            model = seed % 2 == 0 ? generated : StormEquipment.addToModel(generated);
            interlock = new TestInterlock(
                    model,
                    RuleModes.of(Map.of(
                            ReasonCode.WITHDRAWN_CIRCUIT,
                            mode,
                            ReasonCode.LOAD_INTERRUPTION,
                            RuleMode.DO_NOT_CHECK,
                            ReasonCode.NETWORK_SPLIT,
                            RuleMode.DO_NOT_CHECK)));
            interlock.connectStations();
            physics = new PhysicalGrid(
                    model, device -> model.switches().get(device).normalPosition() == Position.CLOSED);
            ModelDefinition.Branch line = selectElement(model.lines().stream()
                    .filter(candidate -> physics.findProtectingBreakers(physics.getNodeIndex(
                                            candidate.nodes().getFirst()))
                                    .size()
                            == 2)
                    .toList());
            lineNode = physics.getNodeIndex(line.nodes().getFirst());
            nearbySwitches = findNearbySwitches(line.nodes());
            List<Integer> breakers = physics.findProtectingBreakers(lineNode);
            breakers.forEach(this::openLocally);
            nearbySwitches.stream().filter(device -> random.nextInt(5) == 0).forEach(this::openLocally);
            reportSensors();
            interlock.advanceTime(model.equals(generated) ? 0 : 35_000);
            interlock.submitRequest(
                    "bob",
                    new Request.ReleaseSwitches(
                            null, List.of(getId(selectElement(breakers))), true, null, "conductor down"));
        }

        boolean energizesLine() {
            boolean wasLive = physics.isLive(lineNode);
            for (int step = 0; step < STEP_COUNT && !physics.isLive(lineNode); step++) {
                switch (random.nextInt(20)) {
                    case 0, 1, 2 -> removeAny(issued, this::dispatchPermit);
                    case 3, 4 -> removeAny(dispatched, this::moveDevice);
                    case 5, 6 -> removeAny(unreported, interlock::executeInField);
                    case 9 -> reportSensors();
                    case 7 -> toggleQuality(selectElement(nearbySwitches));
                    case 8 -> interlock.advanceTime(random.nextInt(4) == 0 && unreported.isEmpty() ? 12_000 : 0);
                    default -> requestPermit(selectElement(nearbySwitches));
                }
            }
            return !wasLive && physics.isLive(lineNode);
        }

        private void requestPermit(int device) {
            boolean isClose = !physics.isClosed(device);
            if (isClose || random.nextInt(4) == 0) {
                boolean synchronize = isClose && model.switches().get(device).synchroCheck() && random.nextBoolean();
                Decision decision = (Decision) interlock.submitRequest(
                        "alice",
                        new Request.Command(
                                "command" + interlock.getState().getVersion(),
                                getId(device),
                                isClose ? Action.CLOSE : Action.OPEN,
                                synchronize,
                                null,
                                false));
                if (decision.outcome() != Outcome.REFUSED) {
                    issued.add(decision);
                }
            }
        }

        private void dispatchPermit(Decision permit) {
            Decision decision = interlock.dispatchPermit(permit);
            if (decision.outcome() == Outcome.DISPATCHED) {
                dispatched.add(decision);
            }
        }

        private void moveDevice(Decision command) {
            physics.setClosed(
                    interlock.getState().getModel().getPoints().requireIndex(command.device()),
                    command.action() == Action.CLOSE,
                    node -> {});
            unreported.add(command);
        }

        private void reportSensors() {
            for (ModelDefinition.VoltageSensor sensor : model.voltageSensors()) {
                PointValue value = physics.isLive(sensor.node()) ? PointValue.LIVE : PointValue.DEAD;
                if (interlock.getFieldValue(sensor.id()) != value) {
                    interlock.changePoint(sensor.id(), value);
                }
            }
        }

        private void toggleQuality(int device) {
            boolean isKnown = interlock.getFieldValue(getId(device)) != PointValue.BAD_QUALITY;
            PointValue position = physics.isClosed(device) ? PointValue.CLOSED : PointValue.OPEN;
            interlock.changePoint(getId(device), isKnown && random.nextBoolean() ? PointValue.BAD_QUALITY : position);
        }

        private void openLocally(int device) {
            physics.setClosed(device, false, node -> {});
            interlock.changePoint(getId(device), PointValue.OPEN);
        }

        /** Returns the first two-terminal switches of a breadth-first search from {@code startNodes}. */
        private List<Integer> findNearbySwitches(List<String> startNodes) {
            List<String> nodes = new ArrayList<>(startNodes);
            Set<Integer> devices = new LinkedHashSet<>();
            for (int index = 0; index < nodes.size() && devices.size() < NEARBY_SWITCH_COUNT; index++) {
                String node = nodes.get(index);
                for (int device = 0; device < model.switches().size(); device++) {
                    ModelDefinition.Switch candidate = model.switches().get(device);
                    boolean isAdjacent = node.equals(candidate.node1()) || node.equals(candidate.node2());
                    if (candidate.node2() != null && isAdjacent && devices.add(device)) {
                        nodes.add(node.equals(candidate.node1()) ? candidate.node2() : candidate.node1());
                    }
                }
            }
            return List.copyOf(devices);
        }

        private void removeAny(List<Decision> decisions, Consumer<Decision> action) {
            if (!decisions.isEmpty()) {
                action.accept(decisions.remove(random.nextInt(decisions.size())));
            }
        }

        private String getId(int device) {
            return model.switches().get(device).id();
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
