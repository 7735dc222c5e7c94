package io.interlock.core.planning;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Tag;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A plan under construction. A step is added only if the checker permits it after all earlier steps, or refuses it only
 * by rules that the plan may override, so the planning heuristics cannot break a locked rule. Nor does a step
 * energize a circuit that needs a release, or remove an earth from a tagged section. A method that returns
 * false has recorded the obstacle.
 */
public final class PlanBuilder {
    /** All that a plan may override. It never includes a rule that is locked by default. */
    public static final Set<ReasonCode> OVERRIDABLE_RULES = Set.of(
            ReasonCode.LOAD_INTERRUPTION,
            ReasonCode.NETWORK_SPLIT,
            ReasonCode.DISCONNECTOR_CHARGING,
            ReasonCode.EARTH_BOUNDARY_LOAD,
            ReasonCode.BRANCH_OVERLOAD);

    private final Study study;
    private final NodeGraph graph;
    private final Restrictions restrictions;
    private final List<PlannedStep> steps = new ArrayList<>();
    /** The savepoint of the study before each step. */
    private final IntList savepoints = new IntArrayList();

    private final List<PlanNote> undone = new ArrayList<>();
    private Set<ReasonCode> overriddenRules = Set.of();
    private Obstacle obstacle = new Obstacle("", List.of());

    /** Why a step or sequence failed. {@code reasons} is empty unless the checker refused it. */
    public record Obstacle(String message, List<Reason> reasons) {}

    public PlanBuilder(InterlockState state) {
        this(state, new Study(state));
    }

    /** {@code study} must be of {@code state}, and have no command yet. */
    public PlanBuilder(InterlockState state, Study study) {
        this.study = study;
        graph = study.getGraph();
        restrictions = new Restrictions(state, study);
    }

    public GridModel getModel() {
        return graph.getModel();
    }

    public Study getStudy() {
        return study;
    }

    public NodeGraph getGraph() {
        return graph;
    }

    public Restrictions getRestrictions() {
        return restrictions;
    }

    public int getStepCount() {
        return steps.size();
    }

    public PlannedStep getStep(int index) {
        return steps.get(index);
    }

    public List<PlannedStep> getStepsFrom(int firstStep) {
        return List.copyOf(steps.subList(firstStep, steps.size()));
    }

    public List<PlanNote> getUndone() {
        return List.copyOf(undone);
    }

    public Obstacle getObstacle() {
        return obstacle;
    }

    public void addUndone(PlanNote note) {
        undone.add(note);
    }

    /** Records an obstacle, and returns false. */
    public boolean reportObstacle(Obstacle newObstacle) {
        obstacle = newObstacle;
        return false;
    }

    /** Records an obstacle that is not a refusal, and returns false. */
    public boolean reportObstacle(String message) {
        return reportObstacle(new Obstacle(message, List.of()));
    }

    public boolean addCommand(Command command) {
        List<Reason> refusals = study.checkCommand(command);
        List<Reason> blocking = refusals.stream()
                .filter(reason -> !(reason.allowsOverride() && overriddenRules.contains(reason.code())))
                .toList();
        if (!blocking.isEmpty()) {
            return reportObstacle(new Obstacle(blocking.getFirst().message(), blocking));
        }
        if (!graph.isOpen(command.device()) && !graph.isClosed(command.device())) {
            return reportObstacle("The position of " + getModel().describePoint(command.device())
                    + " is uncertain, so its opening could not be confirmed.");
        }
        String closeObstacle = study.findCloseObstacle(command);
        if (closeObstacle != null) {
            return reportObstacle(closeObstacle);
        }
        if (!command.isClose() && graph.isEarthingSwitch(command.device())) {
            List<Tag> tags = restrictions.getSectionTags(getModel().getNode1(command.device()));
            if (!tags.isEmpty()) {
                String message = restrictions.createTagNote(tags.getFirst()).message();
                return reportObstacle(new Obstacle(message, List.of(Reason.of(ReasonCode.TAGGED, message))));
            }
        }
        applyStep(command, refusals);
        return true;
    }

    /** Adds {@code close}, which is almost never refused, if the study {@linkplain Study#deferCheck defers} its check. It records no obstacle. */
    public boolean tryDeferredClose(Command close) {
        if (!study.deferCheck(close)) {
            return false;
        }
        applyStep(close, List.of());
        return true;
    }

    /** Adds a step unless {@code device} is in position already. A close synchronizes if only that is permitted. */
    public boolean moveDevice(int device, Action action) {
        return graph.isInPosition(device, action)
                || addCommand(new Command(device, action, false))
                || (action == Action.CLOSE
                        && graph.hasSynchroCheck(device)
                        && addCommand(new Command(device, action, true)));
    }

    /** Moves {@code devices} in order, up to the first that is refused. */
    public boolean moveDevices(IntStream devices, Action action) {
        // The stream may read positions, so it is consumed before any device moves.
        return IntStream.of(devices.toArray()).allMatch(device -> moveDevice(device, action));
    }

    /** Removes all steps but the first {@code stepCount}. */
    public void truncateSteps(int stepCount) {
        if (stepCount < steps.size()) {
            study.rollBack(savepoints.getInt(stepCount));
            savepoints.size(stepCount);
            steps.subList(stepCount, steps.size()).clear();
        }
    }

    /** Appends {@code checkedSteps}, which must have been checked on the present state. */
    void restoreSteps(List<PlannedStep> checkedSteps) {
        checkedSteps.forEach(step -> applyStep(step.command(), step.overrides()));
    }

    /** Runs {@code sequence}, and removes its steps and notes if it fails. */
    public boolean trySequence(BooleanSupplier sequence) {
        Runnable rollback = createRollback();
        boolean isSuccessful = sequence.getAsBoolean();
        if (!isSuccessful) {
            rollback.run();
        }
        return isSuccessful;
    }

    /** Returns the result of {@code trial}, and removes its steps and notes. */
    public <T> T runTrial(Supplier<T> trial) {
        Runnable rollback = createRollback();
        T result = trial.get();
        rollback.run();
        return result;
    }

    /** As {@link #trySequence}, where a step may need an override of exactly {@code rules}. */
    public boolean tryWithOverrides(Set<ReasonCode> rules, BooleanSupplier sequence) {
        Set<ReasonCode> previousRules = overriddenRules;
        overriddenRules = rules;
        boolean isSuccessful = trySequence(sequence);
        overriddenRules = previousRules;
        return isSuccessful;
    }

    /** Keeps the successful one of {@code candidates} with the lowest cost. If all fail, the obstacle is the first one's. */
    public boolean chooseCheapest(List<BooleanSupplier> candidates) {
        record Result(PlanCost cost, List<PlannedStep> steps, List<PlanNote> undone) {}
        int firstStep = steps.size();
        Runnable rollback = createRollback();
        Result best = null;
        Obstacle firstObstacle = null;
        for (BooleanSupplier candidate : candidates) {
            if (candidate.getAsBoolean()) {
                PlanCost cost = PlanCost.computeCost(this, firstStep);
                if (best == null || cost.isLowerThan(best.cost())) {
                    best = new Result(cost, getStepsFrom(firstStep), getUndone());
                }
            } else if (firstObstacle == null) {
                firstObstacle = obstacle;
            }
            rollback.run();
        }
        if (best == null) {
            return reportObstacle(Objects.requireNonNullElse(firstObstacle, obstacle));
        }
        restoreSteps(best.steps());
        undone.clear();
        undone.addAll(best.undone());
        return true;
    }

    private Runnable createRollback() {
        int stepCount = steps.size();
        int undoneCount = undone.size();
        return () -> {
            truncateSteps(stepCount);
            undone.subList(undoneCount, undone.size()).clear();
        };
    }

    /** Appends a step without a check. */
    void applyStep(Command command, List<Reason> overrides) {
        savepoints.add(study.createSavepoint());
        steps.add(new PlannedStep(command, overrides, study.applyCommand(command)));
    }
}
