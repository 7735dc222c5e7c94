package io.interlock.core.state.order;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Permit;
import io.interlock.core.api.User;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** The part of the replicated state that orders depend on. */
public interface OrderContext {
    GridModel getModel();

    int getFormatLevel();

    TopologyState getTopology();

    OrderTable getOrders();

    @Nullable
    Permit findOutstandingPermit(String permitId);

    @Nullable
    Movement findLastMovement(int device);

    @Nullable
    OpenSwitch findOpenSwitch(int device);

    /** Returns, in ascending order, at least the switches with an unreleased trip. */
    IntList listTrippedSwitches();

    /** Returns the withdrawal of the release of {@code device}, unless its last known position is CLOSED. */
    OpenSwitch.@Nullable Withdrawal findWithdrawal(int device);

    @Nullable
    User findUser(String name);
}
