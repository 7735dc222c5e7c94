package io.interlock.gateway.driver;

import io.interlock.core.ControlCharacters;
import io.interlock.core.InvalidInputException;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.StationSession;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a station connection that all protocols share: its life cycle, its streams, the rate limit and error
 * reporting. The abstract methods run on the session's event loop while the connection is open. An {@link
 * InvalidInputException} from them closes this connection only.
 */
public abstract class DriverSession implements ConnectionHandler, StationSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(DriverSession.class);
    private static final int MAX_MESSAGE_LENGTH = 500;

    /** The rate limit counts updates. A frame costs this many more, and so do its bytes. */
    private static final long TOKENS_PER_FRAME = 10;

    private static final int BYTES_PER_TOKEN = 32;
    private static final int TOKENS_PER_CHANGE = 4;
    private static final int TOKENS_PER_DECLARED_POINT = 10;

    protected final DriverContext context;
    protected final EventLoop loop;
    private final long timerIntervalNs;
    private final ReadThrottle throttle;
    private @Nullable Connection connection;
    private @Nullable ChangeStream stream;
    private Cancellable timer = () -> {};
    private long frameTokenCount;

    protected DriverSession(DriverContext context, EventLoop loop, long timerIntervalNs) {
        this.context = context;
        this.loop = loop;
        this.timerIntervalNs = timerIntervalNs;
        this.throttle = new ReadThrottle(loop, context.maxStationUpdatesPerSecond());
    }

    protected abstract String getStation();

    protected abstract void handleOpen(Connection openedConnection, long nowNs);

    protected abstract void handleFrame(byte[] payload, long nowNs);

    protected abstract void handleTimer(long nowNs);

    protected abstract void handleCommand(DeliverCommand delivery, long nowNs);

    /** Runs once, after either end has closed the connection. */
    protected void handleClose(String reason, boolean isClosedByPeer) {}

    /** Sends an error to the station, if the protocol has a message for that. */
    protected void sendError(String message, boolean isFatal) {}

    @Override
    public final void onOpen(Connection openedConnection) {
        connection = openedConnection;
        context.openSessions().add(this);
        restartTimer();
        runIfOpen(() -> handleOpen(openedConnection, loop.getMonotonicTimeNs()));
    }

    @Override
    public final void onFrame(byte[] payload) {
        long nowNs = loop.getMonotonicTimeNs();
        frameTokenCount = TOKENS_PER_FRAME + payload.length / BYTES_PER_TOKEN;
        runIfOpen(() -> handleFrame(payload, nowNs));
        if (connection != null && throttle.consumeTokens(connection, frameTokenCount, nowNs)) {
            context.metrics().throttledReads().increment();
        }
    }

    @Override
    public final void onClose(String reason) {
        if (connection != null) {
            LOGGER.info("The link to station {} closed: {}", sanitizeText(getStation()), sanitizeText(reason));
            releaseResources(sanitizeText(reason), true);
        }
    }

    @Override
    public final void deliverCommand(DeliverCommand delivery) {
        loop.execute(() -> runIfOpen(() -> handleCommand(delivery, loop.getMonotonicTimeNs())));
    }

    @Override
    public final void reportProblem(String message) {
        loop.execute(() -> runIfOpen(() -> reportError(message, false)));
    }

    @Override
    public final void close(String reason) {
        loop.execute(() -> runIfOpen(() -> {
            sendError(reason, true);
            closeConnection(reason);
        }));
    }

    /** Runs {@link #handleTimer} now, and starts the timer's interval again. */
    protected final void fireTimerEarly() {
        runIfOpen(() -> {
            restartTimer();
            handleTimer(loop.getMonotonicTimeNs());
        });
    }

    protected final void sendFrame(byte[] payload) {
        if (connection != null) {
            connection.send(payload);
        }
    }

    /** Counts the point updates of the current frame toward the metrics and the rate limit. */
    protected final void countUpdates(int updateCount) {
        frameTokenCount += updateCount;
        context.metrics().updates().increment(updateCount);
    }

    /** Charges the rate limit for an update that every replica must log and apply. */
    protected final void countChange() {
        frameTokenCount += TOKENS_PER_CHANGE;
    }

    protected final @Nullable ChangeStream getStream() {
        return stream;
    }

    /** Replaces the stream with one that starts from {@code image}, after event {@code sequence}. */
    protected final ChangeStream startStream(ChangeStream.Header header, long sequence, PointImage image) {
        StationPoints catalogEntry = context.cluster().get().stations().get(header.station());
        if (catalogEntry == null) {
            throw new InvalidInputException("station '" + header.station() + "' is not in the model");
        }
        endStream();
        frameTokenCount += (long) TOKENS_PER_DECLARED_POINT * image.getPointCount();
        stream = new ChangeStream(header, sequence, image, this, context.queue());

        stream.applyCatalog(catalogEntry);
        return stream;
    }

    private void endStream() {
        if (stream != null) {
            stream.endStream();
            stream = null;
        }
    }

    private void restartTimer() {
        timer.cancel();
        timer = loop.schedulePeriodically(
                timerIntervalNs, () -> runIfOpen(() -> handleTimer(loop.getMonotonicTimeNs())));
    }

    /** Runs {@code action} unless the connection is closed, and closes it on {@link InvalidInputException}. */
    protected final void runIfOpen(Runnable action) {
        if (connection == null) {
            return;
        }
        try {
            action.run();
        } catch (InvalidInputException exception) {
            String message = String.valueOf(exception.getMessage());
            reportError(message, true);
            closeConnection(sanitizeText(message));
        }
    }

    private void reportError(String message, boolean isFatal) {
        context.metrics().stationErrors().increment();
        LOGGER.warn(
                "Station {}: {}{}",
                sanitizeText(getStation()),
                sanitizeText(message),
                isFatal ? "; closing the link" : "");
        sendError(sanitizeText(message), isFatal);
    }

    private void closeConnection(String reason) {
        if (connection != null) {
            connection.close(reason);
            releaseResources(reason, false);
        }
    }

    private void releaseResources(String reason, boolean isClosedByPeer) {
        connection = null;
        timer.cancel();
        endStream();
        context.openSessions().remove(this);
        handleClose(reason, isClosedByPeer);
    }

    /** Makes text that may come from a station safe for one line of the log. */
    public static String sanitizeText(String text) {
        String shortened = text.length() <= MAX_MESSAGE_LENGTH ? text : text.substring(0, MAX_MESSAGE_LENGTH) + "...";
        return ControlCharacters.replaceWithQuestionMarks(shortened);
    }
}
