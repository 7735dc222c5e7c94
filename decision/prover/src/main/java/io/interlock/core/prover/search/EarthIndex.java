package io.interlock.core.prover.search;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tracks the few nodes that have an earth, so that a search can start from them and need not flood a live grid. */
final class EarthIndex {
    private final NetworkState state;
    private final GridModel model;
    private final SearchGuide guide;
    /** The earthing switches that read CLOSED, did so before they turned unknown, or have a permit, in ascending order. */
    private final IntArrayList closedDevices = new IntArrayList();
    /** The other earthing switches that are unknown. */
    private final BitSet uncertainDevices = new BitSet();

    private int uncertainCount;
    private long changeCount = Integer.MIN_VALUE;

    EarthIndex(NetworkState state, SearchGuide guide) {
        this.state = state;
        this.guide = guide;
        model = state.getModel();
    }

    /** Returns the number of portable earths, and of the earthing switches that may read CLOSED. */
    int countClosedEarths() {
        if (changeCount != state.getChangeCount() && !state.replayChanges(changeCount, this::updateKey)) {
            guide.getEarthingSwitches().forEach(this::updateDevice);
        }
        changeCount = state.getChangeCount();
        return closedDevices.size() + state.getEarthedNodes().size();
    }

    /** Returns a superset of the nodes that certainly have an earth in {@code frame}, or null if there are too many. */
    @Nullable
    IntList listCandidates(WorldSet worlds, Frame frame, long maxCount) {
        long earthCount = countClosedEarths();
        boolean includesUncertain = (frame.mode() != Mode.WORLD && frame.mode() != Mode.CERTAIN)
                || worlds.getFacts().substitution() == Facts.Substitution.UNKNOWN_POINTS_ACTIVE;
        if (worlds.getFacts().replacedKey() >= state.getNodeKey(0)
                || earthCount + (includesUncertain ? uncertainCount : 0) > maxCount) {
            return null;
        }
        IntList nodes = new IntArrayList(state.getEarthedNodes());
        closedDevices.forEach(device -> nodes.add(model.getNode1(device)));
        if (includesUncertain) {
            uncertainDevices.stream().forEach(device -> nodes.add(model.getNode1(device)));
        }
        IntList points = worlds.listAssignedPoints();
        points.add(worlds.getFacts().replacedKey());
        for (Frame.FixedPosition position = frame.positions(); position != null; position = position.next()) {
            points.add(position.device());
        }
        points.removeIf(point -> point == IdIndex.ABSENT);
        points.forEach(point -> nodes.add(model.getNode1(point)));
        return nodes;
    }

    private void updateKey(int key) {
        if (model.isSwitch(key) && model.getNode2(key) == IdIndex.ABSENT) {
            updateDevice(key);
        }
    }

    private void updateDevice(int device) {
        int status = state.getStatus(device);
        boolean mayReadClosed = (status & (Status.ACTIVE | Status.PERMITS)) != 0
                || (status != 0 && state.getRetainedReadings().findReading(device, Long.MIN_VALUE) == Reading.CLOSED);
        int index = IntArrays.binarySearch(closedDevices.elements(), 0, closedDevices.size(), device);
        if (mayReadClosed && index < 0) {
            closedDevices.add(~index, device);
        } else if (!mayReadClosed && index >= 0) {
            closedDevices.removeInt(index);
        }
        if (uncertainDevices.get(device) != (status != 0 && !mayReadClosed)) {
            uncertainDevices.flip(device);
            uncertainCount += uncertainDevices.get(device) ? 1 : -1;
        }
    }
}
