package io.interlock.core.planning;

import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Plans the return of each switch to its position before a list of commands, of which any prefix may have run. */
final class ReversalPlanner {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final List<Command> inverseCommands;
    /** The action that leads each device to its position before the first command. */
    private final Map<Integer, Action> targets = new LinkedHashMap<>();
    /** The devices that the reversal leaves alone, with the cause. */
    private final Map<Integer, PlanBuilder.Obstacle> obstacles = new LinkedHashMap<>();

    ReversalPlanner(PlanBuilder plan, List<Command> commands) {
        this.plan = plan;
        graph = plan.getGraph();
        inverseCommands = commands.reversed().stream()
                .map(command -> new Command(command.device(), command.isClose() ? Action.OPEN : Action.CLOSE, false))
                .toList();
        inverseCommands.forEach(command -> targets.put(command.device(), command.action()));
    }

    /** Adds the opposite commands in reverse order. A device with a refused command does not move at all, and gets a note. */
    void reverseCommands() {
        boolean isComplete = false;
        while (!isComplete) {
            // Each failure excludes a further device. A schedule that is too long to minimize is reversed as it is.
            isComplete = plan.tryWithOverrides(
                    PlanBuilder.OVERRIDABLE_RULES,
                    () -> plan.runTrial(this::addInverseCommands)
                            && (PlanMinimizer.tryMinimized(plan, this::addInverseCommands, device -> true)
                                    || addInverseCommands()));
        }
        GridModel model = plan.getModel();
        obstacles.forEach((device, cause) -> {
            if (!graph.isInPosition(device, Objects.requireNonNull(targets.get(device)))) {
                plan.addUndone(new PlanNote(
                        PlanNote.Kind.NOT_REVERSED,
                        "The reversal does not return " + model.describePoint(device) + ". " + cause.message(),
                        List.of(model.getPoints().getId(device))));
            }
        });
    }

    List<PlanBuilder.Obstacle> getObstacles() {
        return List.copyOf(obstacles.values());
    }

    /** Returns false if a further device was refused. */
    private boolean addInverseCommands() {
        int obstacleCount = obstacles.size();
        List<Command> commands = inverseCommands.stream()
                .filter(command -> !obstacles.containsKey(command.device()))
                .toList();
        for (int index = 0; index < commands.size(); index++) {
            Command command = commands.get(index);
            if (index == 0 || !closesBreaker(commands.get(index - 1))) {
                // Consecutive breakers may need another order, so that one with a synchro-check relay closes last.
                Sequences.closeBreakers(
                        plan,
                        IntArrayList.toList(commands.subList(index, commands.size()).stream()
                                .takeWhile(this::closesBreaker)
                                .mapToInt(Command::device)));
            }
            if (!plan.moveDevice(command.device(), command.action())) {
                obstacles.putIfAbsent(command.device(), plan.getObstacle());
            }
        }
        return obstacles.size() == obstacleCount;
    }

    private boolean closesBreaker(Command command) {
        return command.isClose() && graph.isLoadBreaking(command.device());
    }
}
