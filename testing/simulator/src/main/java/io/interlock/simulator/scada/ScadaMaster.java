package io.interlock.simulator.scada;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The SCADA's connection to one station, without its protocol. It dials its addresses in turn as main and backup. The public methods are thread-safe. */
public abstract class ScadaMaster implements AutoCloseable {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(500);
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(100);
    private static final long SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

    final EventLoop loop;
    private final Network network;
    private final List<String> addresses;
    private final String station;
    private final Framing framing;
    private final Set<OutstationBehavior> behaviors;
    private volatile @Nullable Connection connection;
    private volatile boolean isReady;
    private volatile boolean isClosed;
    private Cancellable timer = () -> {};
    private int attemptCount;
    private long lastStationDataNs;
    private volatile boolean isInOutage;
    private volatile @Nullable Long outageEndNs;

    /** The requests of select before operate. */
    public enum Step {
        SELECT,
        EXECUTE,
        DESELECT
    }

    /** What a master learns of a request. */
    public enum Response {
        POSITIVE,
        NEGATIVE,

        DISCONNECTED
    }

    /**
     * The responses to one request. Only an execute that was confirmed positively awaits a termination of its own.
     *
     * @param queueTimeNs how long it has waited in the master for the responses to earlier requests
     */
    public record Responses(
            String requestHex,
            CompletableFuture<Response> confirmation,
            CompletableFuture<Response> termination,
            AtomicLong queueTimeNs) {
        Responses(String requestHex) {
            this(requestHex, new CompletableFuture<>(), new CompletableFuture<>(), new AtomicLong());
        }

        void completeBoth(Response response) {
            confirmation.complete(response);
            termination.complete(response);
        }
    }

    ScadaMaster(
            EventLoop loop,
            Network network,
            List<String> addresses,
            String station,
            Framing framing,
            Set<OutstationBehavior> behaviors) {
        this.loop = loop;
        this.network = network;
        this.addresses = addresses;
        this.station = station;
        this.framing = framing;
        this.behaviors = behaviors;
    }

    /** Gives each request distinct bytes, which identify its decision. */
    public abstract Responses sendCommand(Step step, String device, boolean isClose, boolean synchronize);

    abstract Set<String> getDevices();

    abstract void startSession(Connection openedConnection);

    abstract void receiveFrame(byte[] frame);

    /** Throws {@link InvalidInputException} if the connection must close. */
    abstract void checkTimers();

    abstract void endSession();

    public final void startDialing() {
        loop.execute(this::dialNextAddress);
    }

    /** Returns whether the current connection has a response to its first interrogation. */
    public final boolean isReady() {
        return isReady;
    }

    @Override
    public final void close() {
        isClosed = true;
        loop.execute(() -> closeConnection("the master is stopping"));
    }

    /** An outage starts when the connection of a station that had fallen silent closes, and ends with the next reply. */
    boolean hasOutageSince(long startNs) {
        if (isInOutage) {
            return true;
        }
        Long endNs = outageEndNs;
        return endNs != null && endNs - startNs > 0;
    }

    boolean requiresSelect() {
        return !behaviors.contains(OutstationBehavior.DIRECT_EXECUTE);
    }

    final boolean hasBehavior(OutstationBehavior behavior) {
        return behaviors.contains(behavior);
    }

    /** A proxy answers switch commands while the station is silent, so their responses do not count. */
    final void recordStationData() {
        lastStationDataNs = loop.getMonotonicTimeNs();
    }

    final void recordInterrogationReply() {
        isReady = true;
        if (isInOutage) {
            outageEndNs = lastStationDataNs;
            isInOutage = false;
        }
    }

    private void closeConnection(String reason) {
        Connection current = connection;
        if (current != null) {
            current.close(reason);
        }
    }

    private void dialNextAddress() {
        if (!isClosed) {
            network.connect(
                    loop,
                    addresses.get(attemptCount++ % addresses.size()),
                    new Identity(Identity.Role.STATION, station),
                    framing,
                    new Handler());
        }
    }

    private final class Handler implements ConnectionHandler {
        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
            startSession(openedConnection);
            timer = loop.schedulePeriodically(TIMER_INTERVAL_NS, () -> {
                try {
                    checkTimers();
                } catch (InvalidInputException exception) {
                    closeConnection(String.valueOf(exception.getMessage()));
                }
            });
            if (isClosed) {
                close();
            }
        }

        @Override
        public void onFrame(byte[] payload) {
            receiveFrame(payload);
        }

        @Override
        public void onClose(String reason) {
            if (connection != null) {
                connection = null;
                timer.cancel();
                if (isReady && loop.getMonotonicTimeNs() - lastStationDataNs > SILENCE_TIMEOUT_NS) {
                    isInOutage = true;
                }
                isReady = false;
                endSession();
            }
            if (!isClosed) {
                loop.schedule(RETRY_DELAY_NS, ScadaMaster.this::dialNextAddress);
            }
        }
    }
}
