package io.interlock.core.kernel.network;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A read-only view of a {@link NetworkState}, and the only input of a proof besides the model. */
public final class Facts {
    private static final int IMPOSSIBLE_STATUS = -1;

    private final NetworkState state;
    private final @Nullable OutstandingCommand retainingPermit;
    private final int replacedDevice;
    private final int replacedStatus;
    private final Support.@Nullable Recorder recorder;

    /** Creates the view of the current readings. */
    public Facts(NetworkState state) {
        this(state, null, IdIndex.ABSENT, 0, null);
    }

    private Facts(
            NetworkState state,
            @Nullable OutstandingCommand retainingPermit,
            int replacedDevice,
            int replacedStatus,
            Support.@Nullable Recorder recorder) {
        this.state = state;
        this.retainingPermit = retainingPermit;
        this.replacedDevice = replacedDevice;
        this.replacedStatus = replacedStatus;
        this.recorder = recorder;
    }

    public Facts withRetainedReadings(OutstandingCommand permit) {
        return new Facts(state, permit, replacedDevice, replacedStatus, recorder);
    }

    public Facts withCurrentReadings() {
        return new Facts(state, null, replacedDevice, replacedStatus, recorder);
    }

    /** Returns a view in which {@code device}, and no other, has a {@code status} that may differ from the state's. */
    public Facts withStatus(int device, int status) {
        return new Facts(state, retainingPermit, device, status, recorder);
    }

    /** Returns a view that reports every read to {@code newRecorder}. */
    public Facts withRecorder(Support.Recorder newRecorder) {
        return new Facts(state, retainingPermit, replacedDevice, replacedStatus, newRecorder);
    }

    public GridModel getModel() {
        return state.getModel();
    }

    public FeatureIndex getFeatureIndex() {
        return state.getFeatureIndex();
    }

    public int getStatus(int key) {
        int status = key == replacedDevice ? replacedStatus : state.getStatus(key);
        if (retainingPermit != null && (status & Status.UNKNOWN) != 0) {
            Reading retained = state.getRetainedReadings().findReading(key, retainingPermit.checkVersion());
            status = retained == null ? status : (status & Status.PERMITS) | Status.of(retained);
        }
        if (recorder != null) {
            recorder.recordStatus(key, status);
        }
        return status;
    }

    /** Returns the features that holds and portable earths give {@code node}. */
    public int getTagFeatures(int node) {
        return getStatus(state.getNodeKey(node));
    }

    /** Returns all nodes that can have one of {@code features}, or null unless portable earths are the only such nodes. */
    public @Nullable IntList listCarrierNodes(int features) {
        if (features == HOLD && getStatus(state.getAnyHoldKey()) == 0) {
            return IntList.of();
        }
        int absentFeatures =
                (EARTH | REPORTED_EARTH | LIVE_SENSOR) & ~getFeatureIndex().getModelFeatures();
        if ((features & ~absentFeatures) != 0) {
            return null;
        }
        if ((features & (EARTH | REPORTED_EARTH)) == 0) {
            return IntList.of();
        }
        if (recorder != null) {
            recorder.recordEarthedNodes(state.getEarthedNodes());
        }
        return state.getEarthedNodes();
    }

    /** Returns the switches in travel. No support can express that there are no others. */
    public IntStream streamTravelingDevices() {
        if (recorder != null) {
            recorder.recordStatus(state.getAnyHoldKey(), IMPOSSIBLE_STATUS);
        }
        return state.streamTravelingDevices();
    }

    IntList getEarthedNodes() {
        return state.getEarthedNodes();
    }
}
