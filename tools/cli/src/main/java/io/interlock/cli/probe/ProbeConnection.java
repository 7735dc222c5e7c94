package io.interlock.cli.probe;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link ProfileProbe}. It sends only STARTDT and interrogations. Its futures complete on the event loop. */
final class ProbeConnection implements ConnectionHandler {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long RESPONSE_TIMEOUT_NS = SECONDS.toNanos(8);

    /** Ends the reply of a station that sends no termination. */
    private static final long END_OF_REPLY_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final Iec104Station settings;
    private final LinkLayer link;
    private final CompletableFuture<Boolean> startResult = new CompletableFuture<>();
    private Consumer<Asdu> valueListener = asdu -> {};
    private Cancellable timer = () -> {};
    private @Nullable Connection connection;
    private @Nullable Poll poll;
    private @Nullable String closeReason;
    private long lastResponseNs;
    private long lastPollSendNs;
    private boolean mirrorsOriginator = true;

    private static final class Poll {
        final Asdu request;
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        boolean isConfirmed;

        Poll(Asdu request) {
            this.request = request;
        }
    }

    ProbeConnection(EventLoop loop, Outstation outstation, Iec104Station settings) {
        this.loop = loop;
        this.settings = settings;
        link = new LinkLayer(
                LinkLayer.Role.CONTROLLING,
                outstation.getLinkParameters(),
                frame -> requireNonNull(connection).send(frame),
                loop.getMonotonicTimeNs());
    }

    /** Yields false if the outstation does not accept the connection, or does not confirm STARTDT. */
    CompletableFuture<Boolean> getStartResult() {
        return startResult;
    }

    /** Returns null while the connection is open. */
    @Nullable
    String getCloseReason() {
        return closeReason;
    }

    /** {@code listener} gets each ASDU with process values. */
    void setValueListener(Consumer<Asdu> listener) {
        valueListener = listener;
    }

    long getLastPollSendNs() {
        return lastPollSendNs;
    }

    /** Returns true if every response so far had the originator address of its request. */
    boolean mirrorsOriginator() {
        return mirrorsOriginator;
    }

    /** Acknowledges the frames so far, and no later one before t2. */
    void withholdAcknowledgements() {
        link.limitAcknowledgement(link.getReceivedCount());
    }

    /** Yields true once the reply is complete, and false after a rejection, a timeout or a close. */
    CompletableFuture<Boolean> sendPoll(int commonAddress, int originatorAddress) {
        if (closeReason != null) {
            return CompletableFuture.completedFuture(false);
        }
        Poll started = new Poll(Asdu.createInterrogation(commonAddress, settings.getInterrogationQualifier())
                .withOriginatorAddress(originatorAddress));
        poll = started;
        lastPollSendNs = loop.getMonotonicTimeNs();
        lastResponseNs = lastPollSendNs;
        link.sendAsdu(AsduCodec.encodeAsdu(started.request), lastPollSendNs);
        return started.result;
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
        lastResponseNs = loop.getMonotonicTimeNs();
        timer = loop.schedulePeriodically(TIMER_INTERVAL_NS, this::checkTimers);
        link.startTransfer(lastResponseNs);
    }

    @Override
    public void onFrame(byte[] payload) {
        if (closeReason != null) {
            return;
        }
        byte[] bytes = link.receiveFrame(payload, loop.getMonotonicTimeNs());
        if (link.isStarted()) {
            startResult.complete(true);
        }
        if (bytes != null && Cause.isInterrogated(AsduCodec.readCause(bytes))) {
            lastResponseNs = loop.getMonotonicTimeNs();
        }
        Asdu asdu = bytes == null ? null : AsduCodec.decodeAsdu(bytes);
        if (asdu == null || asdu.isTest()) {
            return;
        }
        if (asdu.type().isProcessValue()) {
            valueListener.accept(asdu);
        } else if (asdu.type() == AsduType.C_IC_NA_1 && poll != null) {
            lastResponseNs = loop.getMonotonicTimeNs();
            mirrorsOriginator &= asdu.originatorAddress() == poll.request.originatorAddress();
            poll.isConfirmed = true;
            if (asdu.isRejection() || asdu.cause() == Cause.ACTIVATION_TERMINATION) {
                endPoll(!asdu.isRejection());
            }
        }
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

    private void checkTimers() {
        long silenceNs = loop.getMonotonicTimeNs() - lastResponseNs;
        if (poll != null
                && poll.isConfirmed
                && !settings.expectsInterrogationTermination()
                && silenceNs > END_OF_REPLY_TIMEOUT_NS) {
            endPoll(true);
        } else if ((poll != null || !link.isStarted()) && silenceNs > RESPONSE_TIMEOUT_NS) {
            close("no response to " + (poll == null ? "STARTDT" : "an interrogation"));
        } else {
            try {
                link.checkTimers(loop.getMonotonicTimeNs());
            } catch (InvalidInputException exception) {
                close(String.valueOf(exception.getMessage()));
            }
        }
    }

    private void endPoll(boolean isAnswered) {
        Poll ended = poll;
        poll = null;
        if (ended != null) {
            ended.result.complete(isAnswered);
        }
    }
}
