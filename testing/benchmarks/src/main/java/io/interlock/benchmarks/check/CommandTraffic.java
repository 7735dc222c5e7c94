package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SectionSet;
import io.interlock.core.prover.topology.CommandEffect;
import io.interlock.core.prover.topology.TopologyState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Forty operators who isolate, earth and restore lines and transformers, mostly in a few stations. One command in ten
 * is a mistake on a random device. Further permits stay outstanding throughout, and are issued before the grid
 * condition applies, so that bad readings make some of them possibly unsafe.
 */
public final class CommandTraffic {
    private static final int OPERATOR_COUNT = 40;
    private static final int SATURATED_OPERATOR_COUNT = 400;
    private static final int CHANGES_PER_COMMAND = 2_500;
    private static final int MAX_CIRCUIT_BREAKERS = 6;

    private final GridModel model;
    private final TopologyState state;
    private final GridCondition condition;
    private final Random random;
    private final SkewedDevices devices;
    private final boolean isSaturated;
    private final List<Operator> operators;

    private static final class Operator {
        final Deque<Integer> remainingSteps = new ArrayDeque<>();
        final Deque<Integer> stepsToUndo = new ArrayDeque<>();

        @Nullable
        Runnable completion;
    }

    public CommandTraffic(GridModel model, GridCondition condition, int standingPermitCount, long seed) {
        this.model = model;
        this.condition = condition;
        isSaturated = condition == GridCondition.SATURATED;
        operators = Stream.generate(Operator::new)
                .limit(isSaturated ? SATURATED_OPERATOR_COUNT : OPERATOR_COUNT)
                .toList();
        state = Grids.createNormalState(model);
        random = new Random(seed);
        devices = new SkewedDevices(model, random);
        CommandEvaluator checker = new CommandEvaluator(state, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);
        for (int count = 0; count < standingPermitCount; ) {
            Command command = Grids.createToggle(state, random.nextInt(model.getSwitchCount()));
            if (checker.checkCommand(command).reasons().isEmpty()) {
                issuePermit(command);
                count++;
            }
        }
        condition.applyTo(state, random);
    }

    public TopologyState getState() {
        return state;
    }

    /** Completes one operator's last command, and passes that operator's next command to {@code check}. */
    public void runCommand(Function<Command, Verdict> check) {
        Operator operator = operators.get(random.nextInt(operators.size()));
        if (operator.completion != null) {
            operator.completion.run();
            operator.completion = null;
        }
        if (condition == GridCondition.CHURN) {
            changePositions();
        }
        if (random.nextInt(10) < (isSaturated ? 9 : 1)) {
            var unused = check.apply(Grids.createToggle(state, devices.drawDevice()));
            return;
        }
        while (operator.remainingSteps.isEmpty() && operator.stepsToUndo.isEmpty()) {
            planOutage(operator);
        }
        boolean isRestoring = operator.remainingSteps.isEmpty();
        Command command =
                Grids.createToggle(state, isRestoring ? operator.stepsToUndo.pop() : operator.remainingSteps.pop());
        Verdict verdict = check.apply(command);
        if (verdict.reasons().isEmpty()) {
            SectionSet affected = new CommandEffect(state, command).getAffectedSections();
            issuePermit(command);
            if (isSaturated && !model.getSwitchKind(command.device()).isLoadBreaking()) {
                state.setReading(command.device(), Reading.INTERMEDIATE);
            }
            operator.completion = () -> completeCommand(command, affected);
            if (!isRestoring) {
                operator.stepsToUndo.push(command.device());
            }
        } else {
            operator.remainingSteps.clear();
            if (isRestoring && random.nextInt(4) > 0) {
                operator.stepsToUndo.push(command.device());
            }
        }
    }

    private void planOutage(Operator operator) {
        int device = devices.drawDevice();
        int node = Math.max(model.getNode1(device), random.nextBoolean() ? model.getNode2(device) : 0);
        if ((new Facts(state).getFeatureIndex().getFixedFeatures(node) & Feature.BRANCH) != 0) {
            Circuit circuit = Circuit.findCircuit(state, node);
            if (circuit.breakers().size() <= MAX_CIRCUIT_BREAKERS) {
                Stream.of(circuit.breakers(), circuit.disconnectors(), circuit.earthingSwitches())
                        .forEach(operator.remainingSteps::addAll);
            }
        }
        boolean isShared = operators.stream()
                .anyMatch(other -> other != operator
                        && operator.remainingSteps.stream()
                                .anyMatch(step ->
                                        other.remainingSteps.contains(step) || other.stepsToUndo.contains(step)));
        if (isShared) {
            operator.remainingSteps.clear();
        }
    }

    private void completeCommand(Command command, SectionSet affected) {
        state.setReading(command.device(), command.isClose() ? Reading.CLOSED : Reading.OPEN);
        state.removeOutstanding(command.device(), "P" + command.device());
        WorldSet worlds = new WorldSet(new Facts(state));
        for (int section : affected.toArray()) {
            model.getSectionNodes(section)
                    .intStream()
                    .flatMap(node -> model.getShuntPoints(node).intStream())
                    .filter(point ->
                            !model.isSwitch(point) && !state.getReading(point).isUnknown())
                    .forEach(sensor -> state.setReading(
                            sensor,
                            state.getWorkspace()
                                            .pathFinder()
                                            .findPath(
                                                    worlds,
                                                    new Atom(
                                                            Frame.CONDUCTING,
                                                            model.getNode1(sensor),
                                                            Feature.SOURCE,
                                                            IdIndex.ABSENT,
                                                            null),
                                                    Truth.UNCERTAIN,
                                                    Long.MAX_VALUE)
                                            .isFound()
                                    ? Reading.LIVE
                                    : Reading.DEAD));
        }
    }

    /** Moves switches and moves them back, which invalidates every cache and leaves the verdicts comparable. */
    private void changePositions() {
        for (int count = 0; count < CHANGES_PER_COMMAND; count += 2) {
            int device = random.nextInt(model.getSwitchCount());
            Reading reading = state.getReading(device);
            state.setReading(device, reading == Reading.OPEN ? Reading.CLOSED : Reading.OPEN);
            state.setReading(device, reading);
        }
    }

    private void issuePermit(Command command) {
        state.putOutstanding(new OutstandingCommand(
                "P" + command.device(),
                "operator",
                command,
                OutstandingCommand.Phase.ISSUED,
                OutstandingCommand.NO_RETENTION,
                0));
    }
}
