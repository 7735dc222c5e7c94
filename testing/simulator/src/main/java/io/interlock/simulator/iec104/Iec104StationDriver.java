package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.SimulatedRtu;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A controlled IEC 60870-5-104 station whose time tags are in UTC, with any set of {@link OutstationBehavior}s. */
public final class Iec104StationDriver extends SimulatedRtu<byte[]> {
    private static final int MAX_UNSENT_ASDUS = 100;

    private final InstantSource wallClock;
    private final ProcessImage image;
    private final CommandResponder commands;
    private final AsduPacker queuedEvents = new AsduPacker();
    private final List<byte[]> unacknowledgedResponses = new ArrayList<>();

    public Iec104StationDriver(
            Station station,
            Network network,
            String listenAddress,
            StationAddresses addresses,
            Set<OutstationBehavior> behaviors,
            InstantSource wallClock) {
        super(station, behaviors, "iec104", MAX_UNSENT_ASDUS);
        this.wallClock = wallClock;
        image = new ProcessImage(station, addresses, behaviors);
        commands = new CommandResponder(this, addresses, behaviors, wallClock);
        startListening(network, listenAddress, LinkLayer.FRAMING, () -> new MasterConnection(this, image, commands));
    }

    @Override
    protected void addEvent(int pointIndex, boolean isCommanded) {
        boolean isReturnInformation = isCommanded && hasBehavior(OutstationBehavior.RETURN_INFORMATION);
        if (isReturnInformation) {
            flushEvents();
        }
        image.addEvent(queuedEvents, pointIndex, getReportedValue(pointIndex), createTimeTag());
        if (isReturnInformation) {
            distributeEvents(queuedEvents.drainAsdus(Cause.REMOTE_COMMAND));
        }
    }

    @Override
    protected void flushEvents() {
        distributeEvents(queuedEvents.drainAsdus(Cause.SPONTANEOUS));
    }

    @Override
    public void onOperationEnded(String operationId, boolean hasMoved, String detail) {
        super.onOperationEnded(operationId, hasMoved, detail);
        commands.terminateOperation(operationId, hasMoved);
    }

    /** Returns the mutable list of the responses that the next started connection repeats. */
    List<byte[]> getUnacknowledgedResponses() {
        return unacknowledgedResponses;
    }

    long createTimeTag() {
        return TimeTag.encodeInstant(wallClock.instant(), ZoneOffset.UTC);
    }
}
