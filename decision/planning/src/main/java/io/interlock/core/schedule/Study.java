package io.interlock.core.schedule;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.rules.Reason;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.SafetyChecker;
import io.interlock.core.topology.TopologyState;
import java.util.List;
import java.util.function.Predicate;

/** A copy of the live topology on which commands are checked and applied in order. Outstanding permits stay outstanding. */
final class Study {
    private final TopologyState topology;
    private final SafetyChecker checker;
    private final NodeGraph graph;
    private final VoltageFollower voltages;

    Study(InterlockState state) {
        topology = state.getTopology().copy();
        checker = state.createChecker(topology);
        graph = new NodeGraph(topology);
        voltages = new VoltageFollower(topology, graph);
    }

    NodeGraph getGraph() {
        return graph;
    }

    Command resolveStep(ScheduleStep step) {
        return checker.resolveCommand(step.device(), step.action(), step.synchronize());
    }

    /** Returns the reasons that refuse {@code command}, and applies it if each one {@code isOverridden}. */
    List<Reason> executeCommand(Command command, Predicate<Reason> isOverridden) {
        List<Reason> reasons = checker.checkCommand(command).reasons();
        if (reasons.stream().allMatch(isOverridden)) {
            setPosition(command.device(), command.isClose());
        }
        return reasons;
    }

    /** Moves {@code device} without a check. An unknown position stays unknown, since no report would confirm the move. */
    void setPosition(int device, boolean isClosed) {
        if (!topology.getReading(device).isUnknown()) {
            topology.setReading(device, isClosed ? Reading.CLOSED : Reading.OPEN);
            voltages.followSwitch(device);
        }
    }
}
