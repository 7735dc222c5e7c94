package io.interlock.core.planning.study;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.Scenario;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.order.CircuitSearch;
import io.interlock.core.state.order.OrderRules;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the live topology on which commands are checked and applied in order. Outstanding permits stay outstanding.
 * Planning reaches the rules only through this class.
 */
public final class Study {
    private final InterlockState state;
    private final TopologyState topology;
    private final SafetyChecker checker;
    private final NodeGraph graph;
    private final UndoLog undoLog;
    private final VoltageFollower voltages;
    private final CircuitSearch circuits;
    private final BitSet movedDevices = new BitSet();

    /** The alternatives of a plan, and its minimization, reach the same readings many times. */
    private final Map<Check, List<Reason>> reasonsByCheck = new HashMap<>();

    private boolean checksLoading;

    /** The flows for the positions at their last use, or null. */
    private @Nullable DcLoadFlow flows;

    private @Nullable DeferredChecks deferredChecks;

    private record Check(long readingsHash, Command command) {}

    public Study(InterlockState state) {
        this(state, state.getTopology().copy());
    }

    /** Changes {@code topology}, which must have the values of {@code state} without being its context. */
    public Study(InterlockState state, TopologyState topology) {
        this.topology = topology;
        this.state = state;
        checker = new SafetyChecker(state, topology, /* checksReleases= */ false, state.getLogTimeMs(), null, null);
        checksLoading = state.getPowerReadings().isConfigured();
        graph = new NodeGraph(topology);
        undoLog = new UndoLog(topology);
        voltages = new VoltageFollower(graph, undoLog);
        circuits = new CircuitSearch(topology, voltages.getEnergizedNodes()::get);
    }

    public CircuitSearch getCircuits() {
        return circuits;
    }

    public PowerReadings getPowerReadings() {
        return state.getPowerReadings();
    }

    public NodeGraph getGraph() {
        return graph;
    }

    public Command resolveCommand(String deviceId, Action action, boolean synchronize) {
        return checker.resolveCommand(deviceId, action, synchronize);
    }

    /** Returns the reasons that refuse {@code command}. */
    public List<Reason> checkCommand(Command command) {
        return reasonsByCheck.computeIfAbsent(
                new Check(undoLog.getReadingsHash(), command),
                check -> addOverloads(command, checker.checkCommand(command).reasons()));
    }

    /** Lets {@link #deferCheck} use {@code executor}. The study must be unchanged, and its model must have no ratings. */
    public void enableDeferredChecks(Executor executor) {
        deferredChecks = new DeferredChecks(state, executor);
    }

    /**
     * Returns true if the caller may apply {@code command} without {@link #checkCommand} and {@link #findCloseObstacle}, because
     * they run later. If one of them refuses it, this method or {@link #finishDeferredChecks} throws {@link DeferredChecks.RefusedException}.
     */
    public boolean deferCheck(Command command) {
        if (deferredChecks != null) {
            deferredChecks.addCheck(command);
        }
        return deferredChecks != null;
    }

    /** Defers no further check, and returns an action that waits for the earlier ones. */
    public Runnable finishDeferredChecks() {
        DeferredChecks checks = deferredChecks;
        deferredChecks = null;
        if (checks == null) {
            return () -> {};
        }
        checks.submitBatch();
        return checks::awaitChecks;
    }

    private void mirrorChange(Consumer<Study> change) {
        if (deferredChecks != null) {
            deferredChecks.addChange(change);
        }
    }

    /** As in a decision, a locked refusal needs no load flow. */
    private List<Reason> addOverloads(Command command, List<Reason> reasons) {
        if (!checksLoading || !reasons.stream().allMatch(Reason::allowsOverride)) {
            return reasons;
        }
        List<Reason> overloads =
                checker.checkLoading(command, this::computeFlows).reasons();
        return Reason.sortByPrecedence(
                Stream.concat(reasons.stream(), overloads.stream()).toList());
    }

    /** Checks BRANCH_OVERLOAD with estimated flows even if no station measures power, where a decision does not check it. */
    public void enableEstimatedLoading() {
        reasonsByCheck.clear();
        checksLoading = DcLoadFlow.hasRatings(graph.getModel());
    }

    /** Adds the further loads of {@code scenario} to the flows, until a rollback. */
    public void addLoads(Scenario scenario) {
        DcLoadFlow previous = computeFlows();
        flows = previous.addLoads(scenario);
        undoLog.addAction(() -> flows = previous);
    }

    /** Returns the flows for the studied positions, which are valid until the next command or rollback. The model must have ratings. */
    public DcLoadFlow computeFlows() {
        DcLoadFlow previous = flows != null ? flows : DcLoadFlow.of(state.getTopology(), state.getPowerReadings());
        flows = previous.followState(topology);
        return flows;
    }

    /** Returns the reasons that refuse {@code command} from an operator, which include those for withdrawn releases. */
    public List<Reason> checkCommandWithReleases(Command command) {
        return addOverloads(
                command,
                new SafetyChecker(state, topology, /* checksReleases= */ true, state.getLogTimeMs(), null, null)
                        .checkCommand(command).reasons().stream()
                                .filter(reason -> reason.code() != ReasonCode.BRANCH_OVERLOAD)
                                .toList());
    }

    /** Returns the rules that a portable earth at {@code node} would violate. */
    public List<Reason> checkPortableEarth(int node) {
        return checker.checkIsolation(node);
    }

    /**
     * Moves a device without a check, and returns the nodes that this energizes or de-energizes. An unknown position
     * stays unknown, since no report would confirm the move.
     */
    public IntList applyCommand(Command command) {
        mirrorChange(mirror -> mirror.applyCommand(command));
        if (graph.isUnknown(command.device())) {
            return IntList.of();
        }
        if (!hasMoved(command.device())) {
            undoLog.flipBits(movedDevices, IntList.of(command.device()));
        }
        undoLog.setReading(command.device(), command.isClose() ? Reading.CLOSED : Reading.OPEN);
        return voltages.followSwitch(command.device());
    }

    /** Returns why no plan or order may carry out {@code command}, or null. A switch that the study has moved may move again. */
    public @Nullable String findCloseObstacle(Command command) {
        return command.isClose()
                ? OrderRules.findCloseObstacle(state, circuits, command.device(), this::hasMoved)
                : null;
    }

    /** Removes {@code permit}, and moves its device even if that is in travel. This cannot be rolled back. */
    public void assumeExecution(Permit permit) {
        reasonsByCheck.clear();
        Command command = resolveCommand(permit.device(), permit.action(), permit.synchronize());
        topology.removeOutstanding(command.device(), permit.id());
        if (topology.getReading(command.device()) == Reading.INTERMEDIATE) {
            topology.setReading(command.device(), Reading.OPEN);
        }
        applyCommand(command);
    }

    /**
     * Makes the position of each device with an outstanding permit unknown, and removes that permit unless it is in doubt,
     * which can last for hours. This cannot be rolled back.
     */
    public void replacePermitsByUnknownPositions() {
        mirrorChange(Study::replacePermitsByUnknownPositions);
        reasonsByCheck.clear();
        for (int device : topology.listOutstandingDevices()) {
            topology.getOutstanding(device).stream()
                    .map(OutstandingCommand::permitId)
                    .filter(id ->
                            requireNonNull(state.findOutstandingPermit(id)).state() != PermitState.IN_DOUBT)
                    .forEach(id -> topology.removeOutstanding(device, id));
            if (!graph.isUnknown(device)) {
                topology.setReading(device, Reading.UNCONFIRMED);
            }
        }
    }

    /** Makes the sensors at {@code node} unknown, because the last command may or may not have energized it. */
    public void invalidateSensors(int node) {
        mirrorChange(mirror -> mirror.invalidateSensors(node));
        GridModel model = graph.getModel();
        model.getShuntPoints(node)
                .intStream()
                .filter(point -> !model.isSwitch(point) && !graph.isUnknown(point))
                .forEach(sensor -> undoLog.setReading(sensor, Reading.UNCONFIRMED));
    }

    public boolean hasMoved(int device) {
        return movedDevices.get(device);
    }

    public IntStream getMovedDevices() {
        return movedDevices.stream();
    }

    public int createSavepoint() {
        return undoLog.createSavepoint();
    }

    /** Undoes every command since {@code savepoint}. */
    public void rollBack(int savepoint) {
        mirrorChange(mirror -> mirror.rollBack(savepoint));
        undoLog.rollBack(savepoint);
    }

    public boolean isEnergized(int node) {
        return voltages.getEnergizedNodes().get(node);
    }

    /** Returns the nodes that certainly reached a source before the first command. The caller must not modify them. */
    public BitSet getInitiallySuppliedNodes() {
        return voltages.getInitiallySuppliedNodes();
    }

    public BitSet copyEnergizedNodes() {
        return (BitSet) voltages.getEnergizedNodes().clone();
    }
}
