package io.interlock.core.rules.oracle;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;

/** A command that names its device by id. */
public record TestCommand(String device, boolean isClose, boolean synchronize) {
    public static TestCommand openDevice(String device) {
        return new TestCommand(device, false, false);
    }

    public static TestCommand closeDevice(String device) {
        return new TestCommand(device, true, false);
    }

    public Command toCommand(GridModel model) {
        return new Command(model.getPoints().requireIndex(device), isClose ? Action.CLOSE : Action.OPEN, synchronize);
    }
}
