package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.driver.CommandListener;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.ProblemReporter;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.owner.OwnerPath.ReceivedGrant;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the connection to one outstation transfer data only while this gateway owns it, and computes the <em>fence</em>: the time
 * after which no other connection can receive its events. It runs on that connection's event loop.
 */
public final class OwnershipAgent implements OutstationListener {
    private final OwnerPath path;
    private final Map<String, PointLayout> layoutsByStation = new LinkedHashMap<>();
    private final Map<String, ProblemReporter> problemsByStation = new LinkedHashMap<>();
    private final Map<String, ReadingInterpreter> interpretersByStation = new LinkedHashMap<>();
    private final Map<String, ReceivedGrant> usedGrantsByStation = new HashMap<>();
    private final LinkTimeouts timeouts;
    private final DriverContext context;
    private final EventLoop loop;
    private final EventQueue eventQueue;
    private @Nullable StationConnection connection;
    private @Nullable FrameAcknowledger acknowledger;
    private CommandTracker commands = new CommandTracker();
    private @Nullable Long lastStreamEndNs;
    private ReplicaToGateway.@Nullable Successor successor;
    private long successorKnownSinceNs;

    /** From the handover on, this connection acknowledges nothing, so that the outstation repeats its events to the successor. */
    private boolean hasHandedOver;

    /**
     * The timeouts of the protocol's link layer.
     *
     * @param peerTimeoutNs after which the outstation closes a connection that acknowledges nothing (t1)
     * @param acknowledgementTimeoutNs after which the driver would acknowledge a frame unasked (t2)
     */
    public record LinkTimeouts(long peerTimeoutNs, long acknowledgementTimeoutNs) {}

    OwnershipAgent(
            OwnerPath path, List<PointLayout> stations, LinkTimeouts timeouts, DriverContext context, EventLoop loop) {
        this.path = path;
        this.timeouts = timeouts;
        this.context = context;
        this.loop = loop;
        eventQueue = stations.getFirst().profile().eventQueue();
        for (PointLayout station : stations) {
            layoutsByStation.put(station.station(), station);
            problemsByStation.put(station.station(), new ProblemReporter(station.station(), context.diagnoses()));
        }
    }

    /** Returns true if data transfer may start now. */
    public boolean mayStartTransfer() {
        return findObstacle() == null
                && layoutsByStation.keySet().stream().anyMatch(station -> path.findOwnGrant(station) != null);
    }

    @Override
    public void onConnect(StationConnection newConnection) {
        connection = newConnection;
        commands = new CommandTracker();
        successor = null;
        hasHandedOver = false;
        acknowledger =
                new FrameAcknowledger(newConnection, path.getWriter(), timeouts.acknowledgementTimeoutNs(), loop);
    }

    @Override
    public CommandListener getCommandListener() {
        return commands;
    }

    @Override
    public StationListener onStationStart(String station, long startRequestNs) {
        ReceivedGrant grant = path.findOwnGrant(station);
        if (grant == null || grant.incarnation() != requireNonNull(connection).getIncarnation()) {
            throw new InvalidInputException("this gateway does not own station '" + station + "'");
        }
        boolean isFirstStart = usedGrantsByStation.put(station, grant) == null;
        PointLayout layout = requireNonNull(layoutsByStation.get(station));
        RecordStream stream = new RecordStream(station, connection, path.getWriter(), requireNonNull(acknowledger));
        StreamRecord.Handover handover = grant.grant().handover();
        boolean isContinuous = isFirstStart && handover != null && handover.connectionEpoch() == connection.getEpoch();
        stream.appendRecord(new StreamRecord.Started(
                grant.incarnation(), grant.grant().epoch(), layout.maxCommandDelayMs(), isContinuous));
        ReadingInterpreter interpreter = new ReadingInterpreter(
                layout,
                stream,
                commands,
                context,
                loop,
                requireNonNull(problemsByStation.get(station)),
                computeFenceNs(grant));
        interpreter.startStream(
                grant.grant().contradictions(),
                isContinuous ? requireNonNull(handover).retainedEvents() : null);
        interpretersByStation.put(station, interpreter);
        return interpreter;
    }

    @Override
    public void onFrameEnd(long nowNs) {
        requireNonNull(acknowledger).addFrame(nowNs);
        advanceAcknowledgement(nowNs);
    }

    @Override
    public void onTimer(long nowNs) {
        checkOwnership();
        interpretersByStation.values().removeIf(ReadingInterpreter::isEnded);
        advanceAcknowledgement(nowNs);
    }

    @Override
    public void onProblem(String station, @Nullable String problem) {
        requireNonNull(problemsByStation.get(station)).setProblem(problem);
    }

    @Override
    public void onClose() {
        if (!usedGrantsByStation.isEmpty()) {
            lastStreamEndNs = loop.getMonotonicTimeNs();
        }
        interpretersByStation.values().forEach(ReadingInterpreter::onRemoval);
        interpretersByStation.clear();
        usedGrantsByStation.clear();
        connection = null;
    }

    /** Thread-safe. */
    void executeIfConnected(Runnable task) {
        loop.execute(() -> {
            if (connection != null) {
                connection.executeIfOpen(task);
            }
        });
    }

    /** Throws {@link InvalidInputException}, which closes the connection, if that is started and must not be. */
    void checkOwnership() {
        usedGrantsByStation.forEach((station, grant) -> {
            String obstacle = grant.isSameGrant(path.findOwnGrant(station))
                    ? findObstacle()
                    : "the leader has granted the station anew";
            if (obstacle != null) {
                throw new InvalidInputException(obstacle);
            }
        });
    }

    void closeStream(long streamId) {
        if (requireNonNull(connection).getEpoch() == streamId) {
            throw new InvalidInputException("the leader no longer follows this connection");
        }
    }

    /** Thread-safe. */
    boolean canHandOver() {
        return eventQueue == EventQueue.EXCLUSIVE;
    }

    void prepareHandover(ReplicaToGateway.Successor newSuccessor) {
        if (canHandOver() && !newSuccessor.equals(successor)) {
            successor = newSuccessor;
            successorKnownSinceNs = loop.getMonotonicTimeNs();
        }
    }

    void requestFullReadings(String station) {
        ReadingInterpreter interpreter = interpretersByStation.get(station);
        if (interpreter != null) {
            interpreter.requestSnapshot();
        }
    }

    void deliverCommand(ReplicaToGateway.DeliverCommand delivery) {
        requireNonNull(connection).getSession().deliverCommand(delivery);
    }

    private @Nullable String findObstacle() {
        if (path.getWriter().isFull()) {
            return "this gateway cannot keep more uncommitted records";
        }
        return eventQueue == EventQueue.SHARED && !path.hasLease(loop.getMonotonicTimeNs())
                ? "this gateway's lease has expired, and eventQueue is 'shared'"
                : null;
    }

    /** A shared queue serves the previous owner until its lease ends, and then until the outstation notices the close. */
    private long computeFenceNs(ReceivedGrant grant) {
        long nowNs = loop.getMonotonicTimeNs();
        if (eventQueue != EventQueue.SHARED) {
            return nowNs;
        }
        long closeDelayNs = grant.receiveTimeNs() + StreamUploader.LEASE_NS - nowNs;
        if (lastStreamEndNs != null) {
            closeDelayNs = Math.max(closeDelayNs, lastStreamEndNs - nowNs);
        }
        return nowNs + Math.max(0, closeDelayNs + timeouts.peerTimeoutNs());
    }

    /** An answered poll proves that no other connection was started since the successor opened its own. */
    private void handOverIfReady() {
        ReplicaToGateway.Successor next = successor;
        if (next != null
                && commands.isIdle()
                && !interpretersByStation.isEmpty()
                && interpretersByStation.values().stream()
                        .allMatch(interpreter -> interpreter.hasReadingsSince(successorKnownSinceNs))) {
            hasHandedOver = true;
            interpretersByStation
                    .values()
                    .forEach(interpreter -> interpreter.handOver(next.gateway(), next.connectionEpoch()));
        }
    }

    private void advanceAcknowledgement(long nowNs) {
        boolean hasHeldEvent = false;
        for (ReadingInterpreter interpreter : interpretersByStation.values()) {
            hasHeldEvent |= interpreter.holdsEvent(nowNs);
        }
        if (!hasHeldEvent && !hasHandedOver) {
            requireNonNull(acknowledger).markRecordsComplete();
            handOverIfReady();
        }
        requireNonNull(acknowledger).acknowledgeFrames();
    }
}
