package io.interlock.core.kernel.network;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.storage.PagedByteArray;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.kernel.storage.PagedListMap;
import io.interlock.core.kernel.storage.PagedLongArray;
import io.interlock.core.model.GridModel;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * All values of a {@link NetworkState}, and nothing that belongs to one thread.
 *
 * @param readings the ordinal of each point's reading
 * @param retainedReadings the entries of the {@link RetainedReadings}
 * @param tripVersions the version of the latest trip of each of the {@code trippedBreakers}, and 0 for other switches
 * @param closedEarths the earthing switches that read CLOSED, now or in any retained readings
 * @param movingDisconnectors the disconnectors with a command that is within its operating window
 * @param overdueDisconnectors the disconnectors with a command that is past that window
 * @param tripBounds a few versions that summarize the {@link RecentTrips}
 * @param reclosingBreakers the breakers whose auto-reclose can still follow their last trip
 */
record NetworkPages(
        PagedByteArray readings,
        PagedByteArray statuses,
        PagedLongArray retainedReadings,
        PagedLongArray tripVersions,
        PagedIntSet trippedBreakers,
        PagedIntSet outOfServiceSensors,
        PagedIntSet taggedDevices,
        PagedIntSet heldSourceNodes,
        PagedIntSet travelingDevices,
        PagedIntSet closedEarths,
        PagedIntSet movingDisconnectors,
        PagedIntSet overdueDisconnectors,
        PagedLongArray tripBounds,
        PagedIntSet reclosingBreakers,
        PagedListMap<OutstandingCommand> outstandingByDevice,
        PagedListMap<String> portableEarthsByNode,
        PagedListMap<Hold> holdsBySection) {

    /** Creates the pages of a state in which no point has reported. */
    @SuppressWarnings("EnumOrdinal") // It is never stored.
    static NetworkPages createInitial(GridModel model) {
        int pointCount = model.getPoints().size();
        int nodeCount = model.getNodes().size();
        byte[] readings = new byte[pointCount];
        byte[] statuses = new byte[pointCount + nodeCount + (model.hasFollowingSources() ? pointCount : 0) + 1];
        Arrays.fill(readings, (byte) Reading.NEVER_REPORTED.ordinal());
        Arrays.fill(statuses, 0, pointCount, (byte) Status.UNKNOWN);
        return new NetworkPages(
                PagedByteArray.copyOf(readings),
                PagedByteArray.copyOf(statuses),
                new PagedLongArray(statuses.length),
                new PagedLongArray(pointCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(nodeCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(pointCount),
                new PagedIntSet(pointCount),
                RecentTrips.createInitialBounds(),
                new PagedIntSet(pointCount),
                new PagedListMap<>(pointCount),
                new PagedListMap<>(nodeCount),
                new PagedListMap<>(model.getSectionCount()));
    }

    NetworkPages copy() {
        return new NetworkPages(
                readings.copy(),
                statuses.copy(),
                retainedReadings.copy(),
                tripVersions.copy(),
                trippedBreakers.copy(),
                outOfServiceSensors.copy(),
                taggedDevices.copy(),
                heldSourceNodes.copy(),
                travelingDevices.copy(),
                closedEarths.copy(),
                movingDisconnectors.copy(),
                overdueDisconnectors.copy(),
                tripBounds.copy(),
                reclosingBreakers.copy(),
                outstandingByDevice.copy(),
                portableEarthsByNode.copy(),
                holdsBySection.copy());
    }

    void moveTo(NetworkPages target) {
        readings.moveTo(target.readings);
        statuses.moveTo(target.statuses);
        retainedReadings.moveTo(target.retainedReadings);
        tripVersions.moveTo(target.tripVersions);
        trippedBreakers.moveTo(target.trippedBreakers);
        outOfServiceSensors.moveTo(target.outOfServiceSensors);
        taggedDevices.moveTo(target.taggedDevices);
        heldSourceNodes.moveTo(target.heldSourceNodes);
        travelingDevices.moveTo(target.travelingDevices);
        closedEarths.moveTo(target.closedEarths);
        movingDisconnectors.moveTo(target.movingDisconnectors);
        overdueDisconnectors.moveTo(target.overdueDisconnectors);
        tripBounds.moveTo(target.tripBounds);
        reclosingBreakers.moveTo(target.reclosingBreakers);
        outstandingByDevice.moveTo(target.outstandingByDevice);
        portableEarthsByNode.moveTo(target.portableEarthsByNode);
        holdsBySection.moveTo(target.holdsBySection);
    }

    /**
     * Passes to {@code action}, at least once, each key whose reading, permits or status in any view of {@link Facts}
     * differs in {@code other}. A key that it omitted would leave a permit unprotected by the permit index.
     */
    void forEachDifferentKey(NetworkPages other, IntConsumer action) {
        readings.forEachDifference(other.readings, action);
        statuses.forEachDifference(other.statuses, action);
        retainedReadings.forEachDifference(other.retainedReadings, action);
        tripVersions.forEachDifference(other.tripVersions, action);
        reclosingBreakers.forEachDifference(other.reclosingBreakers, action);
        outstandingByDevice.forEachDifference(other.outstandingByDevice, action);
    }
}
