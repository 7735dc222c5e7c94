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
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tracks the few nodes that have an earth, so that a search can start from them and need not flood a live grid. */
final class EarthIndex {
    private final NetworkState state;
    private final GridModel model;
    private final SearchGuide guide;
    /** The earthing switches that read CLOSED, did so before they turned unknown, or have a permit. */
    private final BitSet closedDevices = new BitSet();
    /** The other earthing switches that are unknown. */
    private final BitSet uncertainDevices = new BitSet();

    private int closedCount;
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
        return closedCount + state.getEarthedNodes().size();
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
        addNodes(closedDevices, nodes);
        if (includesUncertain) {
            addNodes(uncertainDevices, nodes);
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

    private void addNodes(BitSet devices, IntList nodes) {
        for (int device = devices.nextSetBit(0); device >= 0; device = devices.nextSetBit(device + 1)) {
            nodes.add(model.getNode1(device));
        }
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
        closedCount += setMember(closedDevices, device, mayReadClosed);
        uncertainCount += setMember(uncertainDevices, device, status != 0 && !mayReadClosed);
    }

    /** Returns the change in the size of {@code set}. */
    private static int setMember(BitSet set, int device, boolean isMember) {
        if (set.get(device) == isMember) {
            return 0;
        }
        set.flip(device);
        return isMember ? 1 : -1;
    }
}
