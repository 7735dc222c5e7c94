package io.interlock.core.loading;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Hypothetical changes, for {@link DcLoadFlow#solveScenario}. Each setter returns this instance. */
public final class Scenario {
    final Int2IntMap positions = new Int2IntLinkedOpenHashMap();
    final IntSet trippedBranches = new IntLinkedOpenHashSet();
    final Int2DoubleMap furtherLoadsMw = new Int2DoubleLinkedOpenHashMap();

    public Scenario addCommand(Command command) {
        return setPosition(command.device(), command.isClose());
    }

    public Scenario setPosition(int device, boolean isClosed) {
        positions.put(device, isClosed ? Status.ACTIVE : 0);
        return this;
    }

    /** Disconnects every end of {@code branch}, which is numbered as in {@link BranchLoading}. */
    public Scenario tripBranch(int branch) {
        trippedBranches.add(branch);
        return this;
    }

    /** Lets a further {@code powerMw} leave the bus of the power point {@code point}, if that has a supply. Generation is negative. */
    public Scenario addLoad(int point, double powerMw) {
        furtherLoadsMw.put(point, furtherLoadsMw.get(point) + powerMw);
        return this;
    }

    public Scenario copy() {
        Scenario copy = new Scenario();
        copy.positions.putAll(positions);
        copy.trippedBranches.addAll(trippedBranches);
        copy.furtherLoadsMw.putAll(furtherLoadsMw);
        return copy;
    }
}
