package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.driver.CommandListener;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.LinkTimeouts;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.ProblemReporter;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.owner.OwnerPath.ReceivedGrant;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the connection to one outstation transfer data only while this gateway owns it.
 * It runs on that connection's event loop.
 */
public final class OwnershipAgent implements OutstationListener {
    /** Exceeds the time in which a successor can continue a handover of this gateway's previous process. */
    private static final long MIN_UPTIME_WITHOUT_GRANT_NS = SECONDS.toNanos(10);

    /** The longest round trip at which readings can stay fresh. */
    private static final long MAX_ROUND_TRIP_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS / 2);

    private static final long LINK_TEST_MARGIN_NS = MILLISECONDS.toNanos(20);

    /** Leaves the successor time to start before the replicas let the handover expire. */
    private static final long MAX_HANDOVER_WAIT_NS = SECONDS.toNanos(4);

    private final OwnerPath path;
    private final Map<String, PointLayout> layoutsByStation = new LinkedHashMap<>();
    private final Map<String, ProblemReporter> problemsByStation = new LinkedHashMap<>();
    private final Map<String, ReadingInterpreter> interpretersByStation = new LinkedHashMap<>();
    private final Map<String, ReceivedGrant> usedGrantsByStation = new LinkedHashMap<>();
    private final Map<String, StandbyListener> standbyListenersByStation = new HashMap<>();

    /** Those whose {@link StandbyListener} receives the events of the current connection. */
    private final Set<String> listeningStations = new HashSet<>();

    private final QueueFence fence;
    private final DriverContext context;
    private final EventLoop loop;
    private final StationProfile profile;
    private @Nullable StationConnection connection;
    private volatile long connectionEpoch;
    private @Nullable FrameAcknowledger acknowledger;
    private CommandTracker commands = new CommandTracker();
    private ReplicaToGateway.@Nullable Successor successor;
    private long successorKnownSinceNs;

    /** From the handover on, this connection acknowledges nothing, so that the outstation repeats its events to the successor. */
    private boolean hasHandedOver;

    private long earliestStartWithoutGrantNs;
    private boolean hasEverHandedOver;
    private boolean isStartedWithoutGrant;
    private boolean needsGrant;
    private Runnable adoptionListener = () -> {};
    private final EarlyEvents earlyEvents = new EarlyEvents();

    OwnershipAgent(
            OwnerPath path, List<PointLayout> stations, LinkTimeouts timeouts, DriverContext context, EventLoop loop) {
        this.path = path;

        this.context = context;
        this.loop = loop;
        earliestStartWithoutGrantNs = loop.getMonotonicTimeNs() + MIN_UPTIME_WITHOUT_GRANT_NS;
        profile = stations.getFirst().profile();
        fence = new QueueFence(path, profile, timeouts, loop);
        for (PointLayout station : stations) {
            layoutsByStation.put(station.station(), station);
            problemsByStation.put(station.station(), new ProblemReporter(station.station(), context.diagnoses()));
        }
    }

    /** Returns true if data transfer may start now. */
    public boolean mayStartTransfer() {
        return findObstacle() == null
                && fence.mayAcknowledge()
                && layoutsByStation.keySet().stream().anyMatch(station -> path.findOwnGrant(station) != null);
    }

    /** Returns true if data transfer may start for the SCADA alone. Its records are late until a grant adopts the connection. */
    public boolean mayStartWithoutGrant() {
        return profile.eventQueue() != EventQueue.SHARED
                && !hasHandedOver
                && (loop.getMonotonicTimeNs() - earliestStartWithoutGrantNs >= 0
                        || (!hasEverHandedOver
                                && layoutsByStation.keySet().stream().allMatch(path::isHandoverExcluded)))
                && findObstacle() == null;
    }

    public void prepareStartWithoutGrant() {
        isStartedWithoutGrant = true;
        needsGrant = true;
    }

    public boolean needsGrant() {
        return needsGrant;
    }

    /** Sets the task that runs whenever a grant has adopted a started connection. */
    public void setAdoptionListener(Runnable listener) {
        adoptionListener = listener;
    }

    /** Call it when the leader has activated this gateway. Returns true if that has given a grant to a connection that needed one. */
    public boolean tryAdoptConnection() {
        if (!needsGrant || !mayStartTransfer()) {
            return false;
        }
        needsGrant = false;
        adoptStreams();
        return true;
    }

    /** Returns a grant under which the connection transfers data, or null if it has none. */
    public StreamRecord.@Nullable GrantId findGrantId() {
        return layoutsByStation.keySet().stream()
                .flatMap(station -> Stream.ofNullable(needsGrant ? null : path.findOwnGrant(station)))
                .map(grant -> new StreamRecord.GrantId(
                        grant.grant().station(),
                        grant.incarnation(),
                        grant.grant().epoch()))
                .findFirst()
                .orElse(null);
    }

    /** Appends a record of a proxy. The current frame is acknowledged only once its {@link StreamRecord.Relay} is durable. */
    public void appendRelayRecord(StreamRecord record) {
        if (!(record.content() instanceof StreamRecord.Relay)) {
            path.getWriter().appendRecord(record);
        } else if (!hasHandedOver) {
            requireNonNull(acknowledger).setRecordCount(path.getWriter().appendRecord(record));
        }
    }

    /** Sends the records so far ahead of later messages to the leader, if the window of uploads allows it. */
    public void uploadRecords() {
        path.uploadRecords();
    }

    @Override
    public @Nullable String findDialObstacle() {
        return path.isLeaderOutdated() ? "this gateway waits until all replicas run release 5.0.0 or later" : null;
    }

    @Override
    public void onConnect(StationConnection newConnection) {
        connection = newConnection;
        connectionEpoch = newConnection.getEpoch();
        commands = new CommandTracker();
        successor = null;
        hasHandedOver = false;
        isStartedWithoutGrant = false;
        needsGrant = false;
        earlyEvents.clear();
        acknowledger = new FrameAcknowledger(newConnection, path.getWriter(), fence, loop);
        startListeningIfDue();
    }

    @Override
    public CommandListener getCommandListener() {
        return commands;
    }

    @Override
    public StationListener onStationStart(String station) {
        if (requireNonNull(connection).isListening()) {
            StandbyListener standby = standbyListenersByStation.computeIfAbsent(
                    station,
                    absent -> new StandbyListener(
                            requireNonNull(layoutsByStation.get(station)),
                            () -> context.cluster().get().stations().get(station),
                            loop));
            standby.restartContinuity();
            listeningStations.add(station);
            return standby;
        }
        ReceivedGrant grant = needsGrant ? null : path.findOwnGrant(station);
        // A station that a model update adds to a running connection gets its grant later.
        ReceivedGrant connectionGrant =
                usedGrantsByStation.values().stream().findFirst().orElse(grant);
        if (!needsGrant
                && (connectionGrant == null
                        || connectionGrant.incarnation()
                                != requireNonNull(connection).getIncarnation())) {
            throw new InvalidInputException("this gateway does not own station '" + station + "'");
        }
        ReadingInterpreter interpreter = new ReadingInterpreter(
                requireNonNull(layoutsByStation.get(station)),
                createStream(station),
                commands,
                context,
                loop,
                needsGrant ? loop.getMonotonicTimeNs() : fence.computeFenceNs(requireNonNull(connectionGrant)));
        interpretersByStation.put(station, interpreter);
        if (grant != null) {
            startFirstStream(station, interpreter, grant);
        }
        interpreter.retainEvents(earlyEvents.drainEvents(station));
        return interpreter;
    }

    @Override
    public void onEarlyEvent(
            String station, int pointIndex, int contactIndex, int rawValue, ObjectListener.EventDetails details) {
        List<PointLayout.Point> points =
                requireNonNull(layoutsByStation.get(station)).points();
        if (pointIndex >= points.size()) {
            return;
        }
        PointLayout.Point point = points.get(pointIndex);
        Position position = earlyEvents.addEvent(station, point, contactIndex, rawValue);
        if (position != null) {
            createStream(station)
                    .appendRecord(new StreamRecord.SwitchEvent(
                            point.id(), position, details.timeTagMs(), details.isCommanded(), true));
        }
    }

    @Override
    public void onFrameEnd(long nowNs) {
        requireNonNull(acknowledger).addFrame(nowNs);
        advanceAcknowledgement(nowNs);
    }

    @Override
    public void onTimer(long nowNs) {
        checkOwnership();
        startListeningIfDue();
        interpretersByStation.values().removeIf(ReadingInterpreter::isEnded);
        if (!hasHandedOver && usedGrantsByStation.size() > 1) {
            List.copyOf(usedGrantsByStation.keySet()).stream()
                    .filter(station -> !interpretersByStation.containsKey(station))
                    .forEach(station -> path.removeGrant(requireNonNull(usedGrantsByStation.remove(station))));
        }
        advanceAcknowledgement(nowNs);
    }

    @Override
    public void onProblem(String station, @Nullable String problem) {
        requireNonNull(problemsByStation.get(station))
                .setProblem(
                        problem == null && path.hasLease(loop.getMonotonicTimeNs()) && !isGranted()
                                ? "this gateway waits for the first grant of the station, which follows once its gateways of release 4.0.0 have stopped"
                                : problem);
    }

    @Override
    public void onClose() {
        if (!usedGrantsByStation.isEmpty()) {
            fence.recordStreamEnd();
        }
        interpretersByStation.values().forEach(ReadingInterpreter::onRemoval);
        interpretersByStation.clear();
        usedGrantsByStation.clear();
        listeningStations.clear();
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

    /** Throws {@link InvalidInputException}, which closes the connection, if that must not be open or started. */
    void checkOwnership() {
        String dialObstacle = findDialObstacle();
        if (dialObstacle != null) {
            throw new InvalidInputException(dialObstacle);
        }
        if (isStartedWithoutGrant) {
            if (path.getWriter().isFull()) {
                throw new InvalidInputException(requireNonNull(findObstacle()));
            }
            // The leader can repeat the grant before it learns of the adoption.
            if (usedGrantsByStation.keySet().stream().anyMatch(station -> findUnusedGrant(station) != null)) {
                adoptStreams();
            }
        }
        if (!usedGrantsByStation.isEmpty()
                && interpretersByStation.keySet().stream()
                        .anyMatch(station ->
                                !usedGrantsByStation.containsKey(station) && findUnusedGrant(station) != null)) {
            adoptStreams();
        }
        usedGrantsByStation.forEach((station, grant) -> {
            String obstacle = grant.isSameGrant(path.findOwnGrant(station))
                    ? findObstacle()
                    : "the leader has granted the station anew";
            if (obstacle != null) {
                throw new InvalidInputException(obstacle);
            }
        });
    }

    /** Returns true if {@code epoch} is that of the latest connection. Thread-safe. */
    boolean hasConnectionEpoch(long epoch) {
        return connectionEpoch == epoch;
    }

    void closeStream(long streamId) {
        if (requireNonNull(connection).getEpoch() == streamId) {
            throw new InvalidInputException("the leader no longer follows this connection");
        }
    }

    /** Thread-safe. */
    boolean canHandOver() {
        return profile.allowsHandover();
    }

    /** Runs {@code successListener} if the outstation answers a test frame promptly. */
    void testLink(Runnable successListener) {
        requireNonNull(connection).testLink(roundTripNs -> {
            if (roundTripNs <= MAX_ROUND_TRIP_NS) {
                // An outstation that has just recovered answers the owner too, whose report must reach the leader
                // first.
                loop.schedule(roundTripNs + LINK_TEST_MARGIN_NS, successListener);
            }
        });
    }

    void prepareHandover(ReplicaToGateway.Successor newSuccessor) {
        if (canHandOver() && (successor == null || successor.connectionEpoch() != newSuccessor.connectionEpoch())) {
            successor = newSuccessor;
            successorKnownSinceNs = loop.getMonotonicTimeNs();
        }
    }

    void applyLateContradictions(ReplicaToGateway.Grant grant) {
        ReadingInterpreter interpreter = interpretersByStation.get(grant.station());
        if (interpreter != null && usedGrantsByStation.containsKey(grant.station())) {
            interpreter.inheritContradictions(grant.contradictions());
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

    /** What a handover or the listening connection has covered needs no quarantine. */
    private void startFirstStream(String station, ReadingInterpreter interpreter, ReceivedGrant grant) {
        boolean isFirstStart = usedGrantsByStation.put(station, grant) == null && !isStartedWithoutGrant;
        StandbyListener standby = standbyListenersByStation.remove(station);
        StandbyListener currentStandby = listeningStations.remove(station) ? standby : null;
        long replayStartNs = grant.computeReportedUntilNs() - OwnerPath.REPLAY_MARGIN_NS;
        StreamRecord.Handover handover = grant.grant().handover();
        boolean isContinuous = isFirstStart
                && handover != null
                && handover.connectionEpoch() == requireNonNull(connection).getEpoch()
                && profile.allowsHandover()
                && (profile.eventQueue() == EventQueue.EXCLUSIVE
                        || (currentStandby != null && currentStandby.hasAllEventsSince(replayStartNs)));
        StreamRecord.Started started = createStartRecord(station, grant, isContinuous);
        List<StreamRecord.Contradiction> contradictions = grant.grant().contradictions();
        if (currentStandby != null) {
            interpreter.startStream(
                    started,
                    contradictions,
                    currentStandby.listLatestEvents(loop.getMonotonicTimeNs() - profile.getMaxCacheAgeNs()),
                    loop.getMonotonicTimeNs() - currentStandby.getContinuityStartNs());
            interpreter.markChangedPoints(currentStandby.listChangedPoints(replayStartNs));
            interpreter.endContradictions(currentStandby.listLatestEvents(grant.computeReportedUntilNs()));
        } else if (isContinuous) {
            interpreter.startStream(
                    started, contradictions, requireNonNull(handover).retainedEvents(), Long.MAX_VALUE);
        } else {
            interpreter.startStream(started, contradictions, List.of(), 0);
        }
        if (standby != null) {
            standby.listSwitchEvents(replayStartNs).forEach(createStream(station)::appendRecord);
        }
    }

    private RecordStream createStream(String station) {
        return new RecordStream(station, requireNonNull(connection), path, requireNonNull(acknowledger));
    }

    private @Nullable ReceivedGrant findUnusedGrant(String station) {
        ReceivedGrant grant = path.findOwnGrant(station);
        return grant == null
                        || grant.isSameGrant(usedGrantsByStation.get(station))
                        || grant.incarnation() != requireNonNull(connection).getIncarnation()
                ? null
                : grant;
    }

    private void adoptStreams() {
        interpretersByStation.forEach((station, interpreter) -> {
            ReceivedGrant grant = findUnusedGrant(station);
            if (grant != null) {
                usedGrantsByStation.put(station, grant);
                interpreter.startStream(
                        createStartRecord(station, grant, false), grant.grant().contradictions(), List.of(), 0);
            }
        });
        adoptionListener.run();
    }

    private StreamRecord.Started createStartRecord(String station, ReceivedGrant grant, boolean isContinuous) {
        return new StreamRecord.Started(
                grant.incarnation(),
                grant.grant().epoch(),
                requireNonNull(layoutsByStation.get(station)).maxCommandDelayMs(),
                isContinuous);
    }

    private @Nullable String findObstacle() {
        return path.getWriter().isFull() ? "this gateway cannot keep more uncommitted records" : null;
    }

    private void startListeningIfDue() {
        if (profile.hasListeningStandby() && isGranted()) {
            requireNonNull(connection).startListening();
        }
    }

    private boolean isGranted() {
        return layoutsByStation.keySet().stream().anyMatch(path::hasOwner);
    }

    /** An answered poll proves that no other connection was started since the successor opened its own. */
    private void handOverIfReady() {
        if (loop.getMonotonicTimeNs() - successorKnownSinceNs > MAX_HANDOVER_WAIT_NS) {
            successor = null;
        }
        ReplicaToGateway.Successor next = successor;
        if (next != null
                && commands.isIdle()
                && !interpretersByStation.isEmpty()
                && interpretersByStation.values().stream()
                        .allMatch(interpreter -> interpreter.hasReadingsSince(successorKnownSinceNs))) {
            hasHandedOver = true;
            hasEverHandedOver = true;
            earliestStartWithoutGrantNs = loop.getMonotonicTimeNs() + MIN_UPTIME_WITHOUT_GRANT_NS;
            interpretersByStation.values().forEach(interpreter -> interpreter.handOver(next));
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
