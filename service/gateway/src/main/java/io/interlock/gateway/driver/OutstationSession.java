package io.interlock.gateway.driver;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a dialed connection that all protocols share: its start, and the stations that it serves as the model changes. They have
 * no epoch, event numbers or monotonic clock, so the connection supplies them.
 */
public abstract class OutstationSession extends DriverSession implements StationConnection, ControlledConnection {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long START_PROBLEM_DELAY_NS = SECONDS.toNanos(2);

    protected final DriverEnvironment environment;
    protected final OutstationListener interpreter;
    private final StationSettings settings;
    private final List<String> stationIds;
    private final ConnectionController<?> controller;
    private final long epoch;
    private final long clockOriginNs;

    /** The cluster for which this epoch holds. A proxy's connection can open before the gateway has a catalog. */
    private ClusterView cluster;

    private @Nullable Long startRequestTimeNs;
    private boolean isListening;

    protected OutstationSession(OutstationContext shared, ConnectionController<?> controller) {
        super(shared.driverContext(), shared.loop(), TIMER_INTERVAL_NS);
        this.controller = controller;
        environment = shared.environment();
        interpreter = shared.interpreter();
        settings = shared.outstation().getSettings();
        stationIds = shared.outstation().listStationIds();
        cluster = context.cluster().get();
        epoch = environment.random().nextLong();
        clockOriginNs = loop.getMonotonicTimeNs();
    }

    /** Runs at most once. The subclass calls {@link #confirmStart} when the outstation has answered. */
    protected abstract void sendStartRequest(long nowNs);

    protected abstract boolean isStarted();

    /** {@code isEnabled} is false while the connection only listens to events. */
    protected void setRequestsEnabled(boolean isEnabled, long nowNs) {}

    /** Returns false while the first catalog must wait. */
    protected boolean canAdoptCatalog(long nowNs) {
        return true;
    }

    /** Returns false if a reply to another master could count for a station that a model update adds. */
    protected boolean canAddStation(long nowNs) {
        return true;
    }

    /** {@code stationIndex} is an index of {@link DialedOutstation#stations}. */
    protected abstract void addStation(int stationIndex, StationListener listener, long nowNs);

    protected abstract boolean hasStation(String stationId);

    /** Ends the stream of {@code stationId}, if it has one. */
    protected abstract void removeStation(String stationId);

    /** Receives each copy of a command that names this connection. */
    protected abstract void submitCommand(DeliverCommand delivery, long nowNs);

    @Override
    protected final String getStation() {
        return String.join(", ", stationIds);
    }

    @Override
    protected final void handleCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        // Any other command belongs to the other gateway's connection, or to one that has ended.
        if (command.stationEpoch() == epoch && command.incarnation() == cluster.incarnation()) {
            submitCommand(delivery, nowNs);
        }
    }

    @Override
    protected final void handleClose(String reason, boolean isClosedByPeer) {
        setProblem(
                isClosedByPeer
                        ? "the station closed the connection (" + reason + ")" + describeStartSettings()
                        : reason);
        controller.onClose(isClosedByPeer);
        interpreter.onClose();
    }

    @Override
    public final void startTransfer() {
        boolean wasListening = isListening;
        isListening = false;
        setRequestsEnabled(true, loop.getMonotonicTimeNs());
        requestStart();
        if (wasListening && isStarted()) {
            runIfOpen(() -> {
                stationIds.forEach(this::removeStation);
                confirmStart(loop.getMonotonicTimeNs());
                sendDueRequests();
            });
        }
    }

    @Override
    public final void startListening() {
        if (startRequestTimeNs == null) {
            isListening = true;
            setRequestsEnabled(false, loop.getMonotonicTimeNs());
            requestStart();
        }
    }

    @Override
    public final boolean isListening() {
        return isListening;
    }

    @Override
    public final boolean isAwaitingCatalog() {
        return !cluster.hasCatalog();
    }

    @Override
    public final long getEpoch() {
        return epoch;
    }

    @Override
    public final long getIncarnation() {
        return cluster.incarnation();
    }

    @Override
    public final long getStationClockMs() {
        return toStationClockMs(loop.getMonotonicTimeNs());
    }

    @Override
    public final long toStationClockMs(long monotonicTimeNs) {
        return NANOSECONDS.toMillis(monotonicTimeNs - clockOriginNs);
    }

    @Override
    public final DriverSession getSession() {
        return this;
    }

    @Override
    public final void executeIfOpen(Runnable task) {
        loop.execute(() -> runIfOpen(task));
    }

    /** Sends the due requests after {@code delayNs}, in addition to the periodic timer. */
    public final void scheduleTimer(long delayNs) {
        loop.schedule(Math.max(delayNs, 0), () -> runIfOpen(this::sendDueRequests));
    }

    protected final void confirmStart(long nowNs) {
        startStations(nowNs);
        if (!isListening) {
            controller.onStart();
        }
    }

    /** Reports {@code problem} if the start is overdue. Call it from the timer until the connection has started. */
    protected final void checkStart(String problem, long nowNs) {
        if (nowNs - requireNonNullElse(startRequestTimeNs, clockOriginNs) > START_PROBLEM_DELAY_NS) {
            setProblem(startRequestTimeNs == null ? null : problem + describeStartSettings());
        }
    }

    protected final void setProblem(@Nullable String problem) {
        stationIds.forEach(stationId -> interpreter.onProblem(stationId, problem));
    }

    /** Applies a new catalog. Call it from the timer. */
    protected final void checkCluster(long nowNs) {
        ClusterView latest = context.cluster().get();
        if (!cluster.hasCatalog()) {
            if (latest.hasCatalog() && canAdoptCatalog(nowNs)) {
                cluster = latest;
                if (isStarted()) {
                    startStations(nowNs);
                }
            }
            return;
        }
        if (latest.incarnation() != cluster.incarnation()) {
            throw new InvalidInputException("the cluster has a new incarnation, which needs a new epoch");
        }
        if (stationIds.stream().noneMatch(latest.stations()::containsKey)) {
            throw new InvalidInputException("a model update removed every station of this connection");
        }
        cluster = latest;
        for (String stationId : stationIds) {
            if (!latest.stations().containsKey(stationId)) {
                removeStation(stationId);
            } else if (isStarted() && !hasStation(stationId)) {
                if (!canAddStation(nowNs)) {
                    throw new InvalidInputException(
                            "a model update added station '" + stationId + "' during an interrogation of the SCADA");
                }
                startStation(stationId, nowNs);
            }
        }
    }

    private void requestStart() {
        if (startRequestTimeNs == null) {
            startRequestTimeNs = loop.getMonotonicTimeNs();
            sendStartRequest(startRequestTimeNs);
        }
    }

    private void startStations(long nowNs) {
        stationIds.stream()
                .filter(cluster.stations()::containsKey)
                .forEach(stationId -> startStation(stationId, nowNs));
    }

    private void startStation(String stationId, long nowNs) {
        addStation(stationIds.indexOf(stationId), interpreter.onStationStart(stationId), nowNs);
    }

    private String describeStartSettings() {
        return (settings.getProfile().hasListeningStandby()
                        ? "; if it allows only one active connection, set singleActiveConnection"
                        : "; another master may be active")
                + (settings.plaintext() && !isStarted() ? "; if it requires TLS, remove plaintext" : "");
    }
}
