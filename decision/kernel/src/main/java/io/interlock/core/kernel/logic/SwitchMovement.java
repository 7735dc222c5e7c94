package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Formula.anyOf;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Action;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A command with its model data, or the application of a portable earth.
 *
 * @param device {@link IdIndex#ABSENT} for a portable earth
 * @param isSupervised a synchro-check relay in the field supervises the close
 */
public record SwitchMovement(int device, SwitchKind kind, int node1, int node2, boolean isClose, boolean isSupervised) {
    /** A formula about the two terminals of a switch, in one order. */
    @FunctionalInterface
    public interface SidedFormula {
        Formula createFormula(int near, int far);
    }

    public static SwitchMovement of(GridModel model, Command command) {
        int device = command.device();
        SwitchKind kind = model.getSwitchKind(device);
        boolean isSupervised = command.synchronize()
                && kind == SwitchKind.BREAKER
                && model.getSwitch(device).synchroCheck();
        return new SwitchMovement(
                device, kind, model.getNode1(device), model.getNode2(device), command.isClose(), isSupervised);
    }

    public static SwitchMovement ofPortableEarth(int node) {
        return new SwitchMovement(IdIndex.ABSENT, SwitchKind.EARTHING_SWITCH, node, IdIndex.ABSENT, true, false);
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

    /** Returns whether this opens a load-breaking device. */
    public boolean isOpening() {
        return (isClose ? Action.CLOSE : Action.OPEN).isOpening(kind);
    }

    /** Such an opening passes its rules: they must hold for every unknown value, and an open device violates none. */
    public boolean mayOpenAnOpenDevice(Facts facts) {
        return isOpening() && (facts.getStatus(device) & (Status.ACTIVE | Status.CLOSE_PERMIT)) == 0;
    }

    /** Returns whether {@code view} follows the position of this switch, which must have two terminals. */
    public boolean changesView(View view) {
        return view.getValue((kind == SwitchKind.BREAKER ? EdgeKind.BREAKER : EdgeKind.ISOLATOR).ordinal())
                == Truth.UNCERTAIN;
    }

    public Frame getFrameBefore() {
        return Frame.CONDUCTING.withPosition(device, !isClose);
    }

    public Frame getFrameAfter() {
        return Frame.CONDUCTING.withPosition(device, isClose);
    }

    /** Returns the disjunction of {@code formula} over both orders of the terminals. */
    public Formula matchEitherSide(SidedFormula formula) {
        return anyOf(formula.createFormula(node1, node2), formula.createFormula(node2, node1));
    }
}
