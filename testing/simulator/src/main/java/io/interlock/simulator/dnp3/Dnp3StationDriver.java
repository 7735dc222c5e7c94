package io.interlock.simulator.dnp3;

import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.simulator.dnp3.InputEncoder.QueuedEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.SimulatedRtu;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Framing;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A DNP3 RTU with one outstation for each address in its point list, and with any set of {@link OutstationBehavior}s. */
public final class Dnp3StationDriver extends SimulatedRtu<QueuedEvent> {
    /** Each holds about 5 s of the benchmark's updates. */
    private static final int MIN_QUEUE_CAPACITY = 2000;

    private static final int QUEUE_CAPACITY_PER_POINT = 20;
    private static final Framing FRAMING = Framing.ofRawStream(4096);

    private final InstantSource wallClock;
    private final InputEncoder encoder;
    private final Map<Integer, SimulatedOutstation> outstationsByAddress = new TreeMap<>();
    private final List<QueuedEvent> addedEvents = new ArrayList<>();

    public Dnp3StationDriver(
            Station station,
            Network network,
            String listenAddress,
            List<Dnp3Point> points,
            Set<OutstationBehavior> behaviors,
            InstantSource wallClock) {
        super(
                station,
                Dnp3Behaviors.addDefaultQueue(behaviors),
                "dnp3",
                Math.max(
                        MIN_QUEUE_CAPACITY,
                        QUEUE_CAPACITY_PER_POINT * station.getPoints().size()));
        this.wallClock = wallClock;
        encoder = new InputEncoder(station, points, behaviors);
        points.stream()
                .collect(Collectors.groupingBy(Dnp3Point::outstationAddress))
                .forEach((address, rows) ->
                        outstationsByAddress.put(address, new SimulatedOutstation(this, address, rows)));
        startListening(network, listenAddress, FRAMING, () -> new Dnp3MasterConnection(this, outstationsByAddress));
    }

    @Override
    protected void addEvent(int pointIndex, boolean isCommanded) {
        // A clock that was never set counts from the start of the RTU.
        boolean isClockSet = outstationsByAddress.values().stream().anyMatch(SimulatedOutstation::isClockSet);
        encoder.addEvents(
                addedEvents,
                pointIndex,
                getReportedValue(pointIndex),
                isClockSet ? wallClock.millis() : getStation().getClockMs());
    }

    @Override
    protected void flushEvents() {
        distributeEvents(addedEvents);
        addedEvents.clear();
    }

    InputEncoder getEncoder() {
        return encoder;
    }
}
