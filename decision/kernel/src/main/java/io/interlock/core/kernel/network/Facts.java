package io.interlock.core.kernel.network;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a {@link NetworkState}, and the only input of a proof besides the model.
 *
 * @param checkVersion selects the {@link RetainedReadings} that replace unknown ones
 * @param tripVersion each of the {@link RecentTrips} after this version makes its breaker unknown
 * @param replacedKey the one key that has {@code replacedStatus} instead of its own, or {@link IdIndex#ABSENT}
 */
public record Facts(
        NetworkState state,
        long checkVersion,
        long tripVersion,
        int replacedKey,
        int replacedStatus,
        Substitution substitution,
        Support.@Nullable Recorder recorder) {
    /** The {@code tripVersion} of a view in which no trip counts. */
    public static final long NO_TRIPS = Long.MAX_VALUE;

    private static final int[][] REQUIREMENTS_BY_FLAGS = IntStream.range(0, Support.STATUS_COUNT)
            .mapToObj(
                    flags -> Support.createRequirements((one, other) -> ((one & flags) == 0) == ((other & flags) == 0)))
            .toArray(int[][]::new);
    private static final int[] EXACT_REQUIREMENTS = Support.createRequirements(Integer::equals);

    /** A replacement of a whole class of readings. */
    public enum Substitution {
        NONE,
        LIVE_SENSORS_UNKNOWN,
        /** Every unknown point without a permit is closed or live. */
        UNKNOWN_POINTS_ACTIVE
    }

    /** Creates the view of the current readings. */
    public Facts(NetworkState state) {
        this(state, OutstandingCommand.NO_RETENTION, NO_TRIPS, IdIndex.ABSENT, 0, Substitution.NONE, null);
    }

    public Facts withRetainedReadings(OutstandingCommand permit) {
        return new Facts(
                state, permit.checkVersion(), tripVersion, replacedKey, replacedStatus, substitution, recorder);
    }

    /**
     * Returns the view in which each breaker that has tripped after {@code version} is unknown, because it may reclose. If
     * there is one, so is each live sensor, whose report can lag behind that of the trip.
     */
    public Facts withTripsAfter(long version) {
        return state.getRecentTrips().getLatestTripVersion() <= version
                ? this
                : new Facts(
                        state,
                        checkVersion,
                        version,
                        replacedKey,
                        replacedStatus,
                        Substitution.LIVE_SENSORS_UNKNOWN,
                        recorder);
    }

    /** Returns a view in which {@code key}, and no other, has a {@code status} that may differ from the state's. */
    public Facts withStatus(int key, int status) {
        return new Facts(state, checkVersion, tripVersion, key, status, substitution, recorder);
    }

    /** Returns the same readings, with {@code device} as the replaced key, so that a long search may fix its position. */
    public Facts withCommandedDevice(int device) {
        return device == IdIndex.ABSENT ? this : withStatus(device, state.getStatus(device));
    }

    public Facts withSubstitution(Substitution newSubstitution) {
        return new Facts(state, checkVersion, tripVersion, replacedKey, replacedStatus, newSubstitution, recorder);
    }

    /** Returns a view that reports every read to {@code newRecorder}, if there is one. */
    public Facts withRecorder(Support.@Nullable Recorder newRecorder) {
        return new Facts(state, checkVersion, tripVersion, replacedKey, replacedStatus, substitution, newRecorder);
    }

    public GridModel getModel() {
        return state.getModel();
    }

    public FeatureIndex getFeatureIndex() {
        return state.getFeatureIndex();
    }

    public int getStatus(int key) {
        return getStatus(key, EXACT_REQUIREMENTS);
    }

    /** {@code requirements} has, for each status, the set of statuses with which the caller's conclusion stays true. */
    public int getStatus(int key, int[] requirements) {
        int status = key == replacedKey ? replacedStatus : state.getStatus(key);
        if (checkVersion != OutstandingCommand.NO_RETENTION && (status & Status.UNKNOWN) != 0) {
            Reading retained = state.getRetainedReadings().findReading(key, checkVersion);
            status = retained == null ? status : (status & Status.PERMITS) | Status.of(retained);
            status = status == 0 && state.isReclosing(key) ? Status.RECLOSING : status;
        }
        if (tripVersion != NO_TRIPS && state.getRecentTrips().hasTripAfter(key, tripVersion)) {
            status = status == Status.RECLOSING ? Status.UNKNOWN : (status & ~Status.ACTIVE) | Status.UNKNOWN;
        }
        if (substitution != Substitution.NONE && key < state.getNodeKey(0)) {
            status = substituteStatus(key, status);
        }
        if (recorder != null) {
            recorder.recordRequirement(key, requirements[status]);
        }
        return status;
    }

    public boolean hasAnyFlag(int key, int flags) {
        return (getStatus(key, REQUIREMENTS_BY_FLAGS[flags]) & flags) != 0;
    }

    /** Returns whether {@code point} has moved recently or is out of service. Without grid-following sources, none has or is. */
    public boolean hasQualifier(int point) {
        return getModel().hasFollowingSources() && hasAnyFlag(state.getQualifierKey(point), 1);
    }

    /** Returns whether the switch {@code device} reads OPEN, or did in the last 3 s. */
    public boolean wasRecentlyOpen(int device) {
        return !hasAnyFlag(device, Status.ACTIVE | Status.UNKNOWN) || hasQualifier(device);
    }

    /** Returns the {@link Feature#RECENT_MOVEMENTS} of the two-terminal switch {@code device}. */
    public int getMovementFeatures(int device) {
        // A search discards a read of the exact status that equals a read of the position, so this reads flags.
        boolean readsOpen = !hasAnyFlag(device, Status.ACTIVE | Status.UNKNOWN);
        boolean hasMoved = hasQualifier(device);
        if (!hasAnyFlag(device, Status.UNKNOWN | Status.PERMITS)) {
            return !hasMoved ? Feature.NONE : readsOpen ? Feature.RECENT_OPENING : Feature.RECENT_CLOSING;
        }
        int opening = Feature.POSSIBLE_OPENING
                | (hasAnyFlag(device, Status.UNKNOWN) ? Feature.NONE : Feature.KNOWN_POSSIBLE_OPENING);
        return (hasMoved || !readsOpen ? opening : Feature.NONE)
                | (hasMoved || readsOpen ? Feature.RECENT_CLOSING : Feature.NONE);
    }

    /** Returns whether a hold or portable earth gives {@code node} one of {@code features}. */
    public boolean hasTagFeature(int node, int features) {
        return (features & Feature.TAGS) != 0 && hasAnyFlag(state.getNodeKey(node), features & Feature.TAGS);
    }

    /** Returns all nodes that can have one of {@code features}, or null if no short list has them. */
    public @Nullable IntList listCarrierNodes(int features) {
        if (features == HOLD && !hasAnyFlag(state.getGridKey(), HOLD)) {
            return IntList.of();
        }
        int switched = features & (getFeatureIndex().getModelFeatures() | ~(EARTH | REPORTED_EARTH | LIVE_SENSOR));
        boolean addsEarths = replacedKey >= state.getNodeKey(0) || substitution == Substitution.UNKNOWN_POINTS_ACTIVE;
        if ((switched & ~REPORTED_EARTH) != 0 || addsEarths) {
            return null;
        } else if (switched == 0 && (features == LIVE_SENSOR || !hasAnyFlag(state.getGridKey(), EARTH))) {
            return IntList.of();
        }
        recordUnwatchableRead();
        IntList nodes = new IntArrayList(state.getEarthedNodes());
        state.streamClosedEarths()
                .filter(earth -> hasAnyFlag(earth, Status.ACTIVE))
                .forEach(earth -> nodes.add(getModel().getNode1(earth)));
        return nodes;
    }

    /** Returns the switches in travel. */
    public IntStream streamTravelingDevices() {
        recordUnwatchableRead();
        return state.streamTravelingDevices();
    }

    /** No support can express a complete list or a contracted component, so no facts agree with one that relies on either. */
    public void recordUnwatchableRead() {
        if (recorder != null) {
            recorder.recordRequirement(state.getGridKey(), 0);
        }
    }

    private int substituteStatus(int point, int status) {
        if (substitution == Substitution.LIVE_SENSORS_UNKNOWN) {
            return status == Status.ACTIVE && !getModel().isSwitch(point) ? Status.UNKNOWN : status;
        }
        return (status & (Status.UNKNOWN | Status.PERMITS)) == Status.UNKNOWN ? Status.ACTIVE : status;
    }
}
