package io.interlock.core.rules.condition;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A command with the model data that the rules need, or the application of a portable earth.
 *
 * @param device {@link IdIndex#ABSENT} for a portable earth
 * @param isSupervised a synchro-check relay in the field supervises the close
 */
public record Movement(int device, SwitchKind kind, int node1, int node2, boolean isClose, boolean isSupervised) {
    /** A condition on the two terminals of a switch, in one order. */
    @FunctionalInterface
    public interface SidedCondition {
        Condition createCondition(int near, int far);
    }

    public static Movement of(GridModel model, Command command) {
        int device = command.device();
        SwitchKind kind = model.getSwitchKind(device);
        boolean isSupervised = command.synchronize()
                && kind == SwitchKind.BREAKER
                && model.getSwitch(device).synchroCheck();
        return new Movement(
                device, kind, model.getNode1(device), model.getNode2(device), command.isClose(), isSupervised);
    }

    public static Movement ofPortableEarth(int node) {
        return new Movement(IdIndex.ABSENT, SwitchKind.EARTHING_SWITCH, node, IdIndex.ABSENT, true, false);
    }

    public IntList getTerminals() {
        return isEarthingSwitch() ? IntList.of(node1) : IntList.of(node1, node2);
    }

    public boolean isEarthingSwitch() {
        return kind == SwitchKind.EARTHING_SWITCH;
    }

    public boolean isEarthing() {
        return isClose && isEarthingSwitch();
    }

    public boolean isConnecting() {
        return isClose && !isEarthingSwitch();
    }

    public boolean isLoadBreakingOpen() {
        return !isClose && kind.isLoadBreaking();
    }

    /** Returns the disjunction of {@code condition} over both orders of the terminals. */
    public Condition matchEitherSide(SidedCondition condition) {
        return Condition.anyOf(condition.createCondition(node1, node2), condition.createCondition(node2, node1));
    }

    /** Returns false if {@code view} ignores the position of this kind of switch. */
    public boolean affectsView(View view) {
        return kind != SwitchKind.BREAKER || view.getFixedState(EdgeKind.BREAKER) == PointState.UNCERTAIN;
    }
}
