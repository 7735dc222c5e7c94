package io.interlock.core.schedule;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.rules.Reason;
import io.interlock.core.state.InterlockState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A plan under construction. A step is added only if the checker permits it after all earlier steps, or refuses it only
 * by rules that the plan may override, so the planning heuristics cannot break a locked rule. A method
 * that returns false has recorded the obstacle.
 */
final class PlanBuilder {
    private final long networkVersion;
    private final GridModel model;
    private final Study study;
    private final NodeGraph graph;
    private final List<Command> commands = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final List<Plan.RequiredOverride> overrides = new ArrayList<>();
    private Set<ReasonCode> overriddenRules = Set.of();
    private String obstacle = "";
    private List<Reason> reasons = List.of();

    PlanBuilder(InterlockState state) {
        networkVersion = state.getVersion();
        model = state.getModel();
        study = new Study(state);
        graph = study.getGraph();
    }

    GridModel getModel() {
        return model;
    }

    NodeGraph getGraph() {
        return graph;
    }

    /** Adds a step unless {@code device} is in position already. A close synchronizes if only that is permitted. */
    boolean moveDevice(int device, Action action) {
        if (graph.isInPosition(device, action)) {
            return true;
        }
        boolean canSynchronize =
                action == Action.CLOSE && model.getSwitch(device).synchroCheck();
        return addCommand(new Command(device, action, false))
                || (canSynchronize && addCommand(new Command(device, action, true)));
    }

    /** Moves {@code devices} in order, up to the first that is refused. */
    boolean moveDevices(IntStream devices, Action action) {
        // The stream may read positions, so it is consumed before any device moves.
        for (int device : devices.toArray()) {
            if (!moveDevice(device, action)) {
                return false;
            }
        }
        return true;
    }

    /** Runs {@code sequence}, and removes its steps and notes if it fails. */
    boolean trySequence(BooleanSupplier sequence) {
        int stepCount = commands.size();
        int noteCount = notes.size();
        if (sequence.getAsBoolean()) {
            return true;
        }
        while (commands.size() > stepCount) {
            Command command = commands.removeLast();
            study.setPosition(command.device(), !command.isClose());
        }
        overrides.removeIf(override -> override.step() > stepCount);
        notes.subList(noteCount, notes.size()).clear();
        return false;
    }

    /** Runs {@code sequence} without an override and, until it succeeds, with overrides of each of {@code ruleSets}. */
    boolean tryWithOverrides(List<Set<ReasonCode>> ruleSets, BooleanSupplier sequence) {
        boolean isSuccessful = trySequence(sequence);
        for (int index = 0; !isSuccessful && index < ruleSets.size(); index++) {
            overriddenRules = ruleSets.get(index);
            isSuccessful = trySequence(sequence);
        }
        overriddenRules = Set.of();
        return isSuccessful;
    }

    /** Runs {@code fallback} if {@code preferred} fails. If both fail, the obstacle is that of {@code preferred}. */
    boolean tryAlternatives(BooleanSupplier preferred, BooleanSupplier fallback) {
        if (trySequence(preferred)) {
            return true;
        }
        String firstObstacle = obstacle;
        List<Reason> firstReasons = reasons;
        boolean isSuccessful = trySequence(fallback);
        obstacle = firstObstacle;
        reasons = firstReasons;
        return isSuccessful;
    }

    /** Runs a sequence that the goal does not require, and adds a note if {@code device} must stay open. */
    void tryOptionalSequence(int device, BooleanSupplier sequence) {
        if (!trySequence(sequence)) {
            addNote("The " + model.describePoint(device) + " stays open. " + obstacle);
        }
    }

    void addNote(String note) {
        notes.add(note);
    }

    /** Records an obstacle that is not a refusal, and returns false. */
    boolean reportObstacle(String description) {
        obstacle = description;
        reasons = List.of();
        return false;
    }

    Plan buildPlan(boolean isFeasible) {
        return isFeasible
                ? new Plan(
                        networkVersion,
                        true,
                        commands.stream().map(this::createStep).toList(),
                        List.copyOf(overrides),
                        null,
                        List.of(),
                        List.copyOf(notes))
                : new Plan(networkVersion, false, List.of(), List.of(), obstacle, reasons, List.of());
    }

    private boolean addCommand(Command command) {
        List<Reason> refusals = study.executeCommand(command, this::isOverridden);
        reasons = refusals.stream().filter(reason -> !isOverridden(reason)).toList();
        if (!reasons.isEmpty()) {
            obstacle = reasons.getFirst().message();
            return false;
        }
        if (!graph.isInPosition(command.device(), command.action())) {
            return reportObstacle("The position of " + model.describePoint(command.device())
                    + " is uncertain, so its opening could not be confirmed.");
        }
        commands.add(command);
        if (!refusals.isEmpty()) {
            overrides.add(new Plan.RequiredOverride(commands.size(), refusals));
        }
        return true;
    }

    private boolean isOverridden(Reason reason) {
        return reason.allowsOverride() && overriddenRules.contains(reason.code());
    }

    private ScheduleStep createStep(Command command) {
        String verb = command.synchronize() ? "Synchronize and close " : "Close ";
        String note = (command.isClose() ? verb : "Open ") + model.describePoint(command.device());
        return new ScheduleStep(
                model.getPoints().getId(command.device()), command.action(), command.synchronize(), note);
    }
}
