package io.interlock.core.kernel.network;

import io.interlock.core.model.Action;

/** A switching command on the switch with point index {@code device}. */
public record Command(int device, Action action, boolean synchronize) {
    public boolean isClose() {
        return action == Action.CLOSE;
    }
}
