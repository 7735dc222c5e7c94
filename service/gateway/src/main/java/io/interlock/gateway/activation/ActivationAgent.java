package io.interlock.gateway.activation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.ControlledConnection;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.protocol.gateway.ConnectionState.Phase;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the connection to one outstation in standby until it is activated. Runs on that connection's event loop. */
public final class ActivationAgent implements ConnectionController<ControlledConnection> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActivationAgent.class);

    /** Exceeds the longest interrogation interval. */
    private static final long SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(1_800);

    private static final long SILENCE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(200);
    private static final long LEADERLESS_ACTIVATION_INTERVAL_NS = SECONDS.toNanos(60);

    /** After this long without a leader, every command that this gateway has received is past its delivery deadline. */
    private static final long ISOLATION_TIMEOUT_NS = MILLISECONDS.toNanos(OperatingTimes.DELIVERY_WINDOW_MS);

    /** Exceeds an election, so that a change of leader causes no eviction. */
    private static final long LEADERLESS_DIAL_DELAY_NS = SECONDS.toNanos(3);

    private final EventLoop loop;
    private final ActivationClient client;
    private final List<String> stations;
    private final boolean isProxied;
    private final boolean isEvictable;
    private final OwnershipAgent ownership;
    private final DialSuspension suspension;
    private boolean isSuspensionReported;
    private @Nullable ControlledConnection channel;
    private Phase phase = Phase.DOWN;
    private Cancellable silenceTimer = () -> {};
    private long connectionEpoch;
    private long startNs;
    private long lastDataNs;
    private long lastLeaderlessActivationNs;

    /** {@code isEvictable} is true if the STARTDT of another master can end the connection. */
    public ActivationAgent(
            EventLoop loop,
            ActivationClient client,
            List<String> stations,
            boolean isProxied,
            boolean isEvictable,
            OwnershipAgent ownership) {
        this.ownership = ownership;
        this.loop = loop;
        this.client = client;
        this.stations = stations.stream().sorted().toList();
        this.isProxied = isProxied;
        this.isEvictable = isEvictable;
        suspension = new DialSuspension(loop.getMonotonicTimeNs());
        lastLeaderlessActivationNs = loop.getMonotonicTimeNs() - LEADERLESS_ACTIVATION_INTERVAL_NS;
    }

    /** Returns whether STARTDT was sent on the current connection. */
    public boolean isActivated() {
        return phase == Phase.STARTING || phase.isStarted();
    }

    public boolean isStarted() {
        return phase.isStarted();
    }

    public boolean canActivateWithoutLeader() {
        return phase == Phase.STANDBY && isLeaderlessActivationDue();
    }

    /** Returns true if the connection is activated, or if a SCADA may make this gateway dial or activate it without a leader. */
    public boolean mayServeScada() {
        return isActivated() || isLeaderlessActivationDue();
    }

    /** Dials despite a suspension, if the SCADA could then activate the connection without a leader. */
    public void dialWithoutLeader() {
        if (!phase.isConnected()
                && client.getLeaderSilenceNs() > LEADERLESS_DIAL_DELAY_NS
                && isLeaderlessActivationDue()) {
            suspension.requestLeaderlessDial(loop.getMonotonicTimeNs());
        }
    }

    private boolean isLeaderlessActivationDue() {
        return client.isLeaderless()
                && ownership.mayStartWithoutGrant()
                && !client.isActiveAtPeer(stations.getFirst())
                && loop.getMonotonicTimeNs() - lastLeaderlessActivationNs >= LEADERLESS_ACTIVATION_INTERVAL_NS;
    }

    /** Sends STARTDT if {@link #canActivateWithoutLeader}. */
    public void activateWithoutLeader() {
        if (canActivateWithoutLeader()) {
            LOGGER.warn("Activating the connection to {} without a leader, at the SCADA's request", stations);
            lastLeaderlessActivationNs = loop.getMonotonicTimeNs();
            ownership.prepareStartWithoutGrant();
            startTransfer();
        }
    }

    void applyActivation(boolean isActive) {
        loop.execute(isActive ? this::activateConnection : this::deactivateConnection);
    }

    void setDialingSuspended(boolean isSuspended) {
        loop.execute(() -> {
            suspension.setSuspended(isSuspended);
            reportSuspensionChange();
        });
    }

    @Override
    public boolean tryStartDialing() {
        // After a restart, only a leader could tell this gateway that its connection would evict the active one.
        if (client.isLeaderless() && client.isActiveAtPeer(stations.getFirst())) {
            return false;
        }
        boolean isAllowed = suspension.tryStartDialing(isLeaderlessActivationDue());
        reportSuspensionChange();
        return isAllowed;
    }

    @Override
    public void onConnect(ControlledConnection newChannel) {
        suspension.recordConnection();
        channel = newChannel;
        connectionEpoch = newChannel.getEpoch();
        startNs = loop.getMonotonicTimeNs();
        setPhase(Phase.STANDBY);
    }

    @Override
    public void onStart() {
        startNs = loop.getMonotonicTimeNs();
        lastDataNs = startNs;
        silenceTimer = loop.schedulePeriodically(SILENCE_CHECK_INTERVAL_NS, () -> {
            checkSilence();
            closeIfReplaced();
        });
        setPhase(Phase.ACTIVE);
    }

    @Override
    public void onData() {
        lastDataNs = loop.getMonotonicTimeNs();
        if (phase == Phase.SILENT) {
            setPhase(Phase.ACTIVE);
        }
    }

    @Override
    public void onClose(boolean isClosedByStation) {
        channel = null;
        silenceTimer.cancel();
        setPhase(isEvictable && isClosedByStation && phase.isStarted() ? Phase.ENDED_BY_STATION : Phase.DOWN);
    }

    private void activateConnection() {
        if (phase == Phase.STANDBY && ownership.mayStartTransfer()) {
            startTransfer();
        } else if (isActivated() && ownership.tryAdoptConnection()) {
            setPhase(phase);
        }
    }

    private void startTransfer() {
        setPhase(Phase.STARTING);
        requireNonNull(channel).startTransfer();
    }

    private void deactivateConnection() {
        if (channel != null && isActivated()) {
            channel.close("the leader chose another gateway");
        }
    }

    private void closeIfReplaced() {
        if (channel != null
                && client.getLeaderSilenceNs() > ISOLATION_TIMEOUT_NS
                && client.isActiveAtPeer(stations.getFirst())) {
            channel.close("this gateway has no leader, and another gateway is active");
        }
    }

    private void checkSilence() {
        if (channel != null
                && (channel.isAcknowledgementDue() || channel.isAwaitingCatalog() || channel.isAwaitingRepetitions())) {
            lastDataNs = loop.getMonotonicTimeNs();
        } else if (phase == Phase.ACTIVE && loop.getMonotonicTimeNs() - lastDataNs > SILENCE_TIMEOUT_NS) {
            setPhase(Phase.SILENT);
        }
    }

    private void reportSuspensionChange() {
        if (isSuspensionReported != suspension.isInEffect()) {
            setPhase(phase);
        }
    }

    private void setPhase(Phase newPhase) {
        phase = newPhase;
        isSuspensionReported = suspension.isInEffect();
        client.reportStatus(new ActivationClient.Status(
                this,
                stations,
                isProxied,
                newPhase,
                startNs,
                isSuspensionReported,
                connectionEpoch,
                isActivated() && ownership.needsGrant()));
    }
}
