package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tracks the few nodes that have an earth, so that a search can start from them and need not flood a live grid. */
final class EarthIndex {
    private final NetworkState state;
    private final GridModel model;
    private final IntSet closedDevices = new IntOpenHashSet();
    private final IntSet uncertainDevices = new IntOpenHashSet();
    private long changeCount = Integer.MIN_VALUE;

    EarthIndex(NetworkState state) {
        this.state = state;
        model = state.getModel();
    }

    /** Returns the nodes that are certainly targets of the earth {@code atom}, or null if there may be too many. */
    @Nullable
    IntList listTargets(WorldSet worlds, Atom atom, long maxCount) {
        if (!state.replayChanges(changeCount, this::updateKey)) {
            IntStream.range(0, model.getSwitchCount()).forEach(this::updateKey);
        }
        changeCount = state.getChangeCount();
        boolean includesUncertain =
                (atom.frame().mode() != Mode.WORLD && atom.frame().mode() != Mode.CERTAIN)
                        || worlds.getFacts().substitution() == Facts.Substitution.UNKNOWN_POINTS_ACTIVE;
        if (worlds.getFacts().replacedKey() >= state.getNodeKey(0)
                || closedDevices.size()
                                + state.getEarthedNodes().size()
                                + (includesUncertain ? uncertainDevices.size() : 0)
                        > maxCount) {
            return null;
        }
        IntList nodes = new IntArrayList(state.getEarthedNodes());
        for (IntCollection points :
                List.of(closedDevices, includesUncertain ? uncertainDevices : worlds.listAssignedPoints())) {
            points.forEach(point -> nodes.add(model.getNode1(point)));
        }
        for (Frame.FixedPosition position = atom.frame().positions(); position != null; position = position.next()) {
            if (position.isClosed()) {
                nodes.add(model.getNode1(position.device()));
            }
        }
        nodes.removeIf(node -> !worlds.isTarget(atom, node, Truth.TRUE));
        nodes.sort(null);
        return nodes;
    }

    private void updateKey(int key) {
        if (model.isSwitch(key) && model.getSwitchKind(key) == SwitchKind.EARTHING_SWITCH) {
            Reading reading = state.getReading(key);
            boolean mayReadClosed = reading == Reading.CLOSED
                    || !state.getOutstanding(key).isEmpty()
                    || (reading.isUnknown()
                            && state.getRetainedReadings().findReading(key, Long.MIN_VALUE) == Reading.CLOSED);
            closedDevices.remove(key);
            uncertainDevices.remove(key);
            if (mayReadClosed || reading.isUnknown()) {
                (mayReadClosed ? closedDevices : uncertainDevices).add(key);
            }
        }
    }
}
