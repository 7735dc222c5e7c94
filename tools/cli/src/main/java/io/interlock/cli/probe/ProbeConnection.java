package io.interlock.cli.probe;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link ProfileProbe}. It sends no command. Its futures complete on the event loop. */
abstract class ProbeConnection implements ConnectionHandler {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);

    final EventLoop loop;
    private final CompletableFuture<Boolean> startResult = new CompletableFuture<>();
    private Consumer<EventSamples.ContactValue> valueListener = value -> {};
    private Cancellable timer = () -> {};
    private @Nullable Connection connection;
    private @Nullable CompletableFuture<Boolean> pollResult;
    private @Nullable String closeReason;
    private long lastPollSendNs;
    private boolean readsOnlyInPolls;

    ProbeConnection(EventLoop loop) {
        this.loop = loop;
    }

    abstract Framing getFraming();

    /** Returns null if the protocol has no originator address, and otherwise whether every response had that of its request. */
    abstract @Nullable Boolean mirrorsOriginator();

    /** Acknowledges the frames so far, and no later one. */
    abstract void withholdAcknowledgements();

    /** {@link #confirmStart} must follow once the outstation has answered. */
    abstract void requestStart();

    /** {@link #endPoll} must follow. {@code pollNumber} counts the polls of all connections. */
    abstract void requestPoll(int pollGroup, int pollNumber);

    /** This and {@link #checkTimers} throw {@link InvalidInputException} to close the connection. */
    abstract void receivePayload(byte[] payload);

    abstract void checkTimers();

    /** Yields false if the outstation does not accept the connection, or does not confirm its start. */
    CompletableFuture<Boolean> getStartResult() {
        return startResult;
    }

    /** Returns null while the connection is open. */
    @Nullable
    String getCloseReason() {
        return closeReason;
    }

    /** {@code listener} gets each value of a listed switch. */
    void setValueListener(Consumer<EventSamples.ContactValue> listener) {
        valueListener = listener;
    }

    /** For a protocol whose events must be read. */
    void setReadsOnlyInPolls() {
        readsOnlyInPolls = true;
    }

    final boolean readsOnlyInPolls() {
        return readsOnlyInPolls;
    }

    long getLastPollSendNs() {
        return lastPollSendNs;
    }

    /** Yields true once the reply is complete, and false after a rejection, a timeout or a close. */
    CompletableFuture<Boolean> sendPoll(int pollGroup, int pollNumber) {
        if (closeReason != null) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pollResult = result;
        requestPoll(pollGroup, pollNumber);
        return result;
    }

    void close(String reason) {
        if (connection != null && closeReason == null) {
            connection.close(reason);
        }
        onClose(reason);
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        timer = loop.schedulePeriodically(TIMER_INTERVAL_NS, () -> runIfOpen(this::checkTimers));
        requestStart();
    }

    @Override
    public void onFrame(byte[] payload) {
        runIfOpen(() -> receivePayload(payload));
    }

    @Override
    public void onClose(String reason) {
        if (closeReason == null) {
            closeReason = reason;
            timer.cancel();
            startResult.complete(false);
            endPoll(false);
        }
    }

    final void sendPayload(byte[] payload) {
        requireNonNull(connection).send(payload);
    }

    final void confirmStart() {
        startResult.complete(true);
    }

    final void recordPollSent() {
        lastPollSendNs = loop.getMonotonicTimeNs();
    }

    final void reportValue(EventSamples.ContactValue value) {
        valueListener.accept(value);
    }

    final void endPoll(boolean isAnswered) {
        CompletableFuture<Boolean> result = pollResult;
        pollResult = null;
        if (result != null) {
            result.complete(isAnswered);
        }
    }

    private void runIfOpen(Runnable action) {
        try {
            if (closeReason == null) {
                action.run();
            }
        } catch (InvalidInputException exception) {
            close(String.valueOf(exception.getMessage()));
        }
    }
}
