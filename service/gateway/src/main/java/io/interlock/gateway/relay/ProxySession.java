package io.interlock.gateway.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.ControlledConnection;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.TokenBuckets;

/** One admitted SCADA connection without its protocol: its start, its rate limits, and the way of its switch commands to the leader. */
public abstract class ProxySession<F extends RelayFrame, R extends RelayFrame> implements SwitchCommands.Responder<R> {
    static final String INACTIVE_REASON = "this gateway has no started connection to the station";

    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int MAX_COMMANDS_PER_SECOND = 200;
    private static final int MAX_COMMAND_BURST = 2_000;
    private static final int MAX_FRAMES_PER_SECOND = 1_000;
    private static final int MAX_FRAME_BURST = 5_000;

    /** A start counts as this many frames, because it queues the whole event buffer. */
    private static final int FRAMES_PER_START = 100;

    protected final ProxyContext proxy;
    private final Connection connection;
    private final ControlledConnection channel;
    private final RelayStream<F> stream;
    private final SwitchCommands<R> commands;
    private final ArrivalClock arrivalClock;
    private final Cancellable timer;
    private final TokenBuckets<Object> commandTokens = new TokenBuckets<>(MAX_COMMANDS_PER_SECOND, MAX_COMMAND_BURST);
    private final TokenBuckets<Object> frameTokens = new TokenBuckets<>(MAX_FRAMES_PER_SECOND, MAX_FRAME_BURST);

    @SuppressWarnings("this-escape") // Both uses run in later tasks of the loop.
    protected ProxySession(
            ProxyContext proxy,
            Connection connection,
            RelayStream<F> stream,
            ControlledConnection channel,
            ExecutedCommands<R> executedCommands) {
        this.proxy = proxy;
        this.connection = connection;
        this.channel = channel;
        this.stream = stream;
        commands = new SwitchCommands<>(proxy, this, executedCommands);
        arrivalClock = new ArrivalClock(channel.getStationClockMs());
        timer = proxy.loop().schedulePeriodically(TIMER_INTERVAL_NS, this::onTimer);
    }

    /** Returns true if the SCADA may have been sent data. */
    protected abstract boolean isStarted();

    /** Throws {@link InvalidInputException} if the connection must close. */
    protected abstract void receiveFrame(byte[] frame);

    /** Throws {@link InvalidInputException} if the connection must close. */
    protected abstract void checkTimers();

    /** Withdraws the requests that wait for the outstation. */
    protected abstract void removeRelayedRequests();

    public final RelayStream<F> getStream() {
        return stream;
    }

    /** Call it when the SCADA starts data transfer. Throws {@link InvalidInputException} if this gateway cannot serve it. */
    protected final void startTransfer() {
        for (int count = 0; count < FRAMES_PER_START; count++) {
            frameTokens.consumeToken(this, proxy.loop().getMonotonicTimeNs());
        }
        proxy.activation().activateWithoutLeader();
        if (!proxy.activation().isActivated() || !stream.tryAdmitScada()) {
            throw new InvalidInputException(INACTIVE_REASON);
        }
    }

    /** Throws {@link InvalidInputException} if the SCADA exceeds its rate of frames. */
    protected final void countFrame() {
        if (!tryConsumeToken(frameTokens)) {
            throw new InvalidInputException("the SCADA sends more than " + MAX_FRAMES_PER_SECOND + " frames a second");
        }
    }

    /** Returns the earliest time on the outstation's clock at which the current frame can have arrived. */
    protected final long estimateArrivalMs() {
        return arrivalClock.estimateArrivalMs(channel.getStationClockMs());
    }

    /** Returns false if the caller must confirm {@code command}, which is in the current frame, negatively. */
    protected final boolean submitCommand(ProxiedCommand<R> command) {
        return (command.step() == CommandChannel.Step.CANCEL || tryConsumeToken(commandTokens))
                && commands.acceptCommand(
                        command,
                        new SwitchCommands.Arrival(
                                channel.getEpoch(), estimateArrivalMs(), channel.getStationClockMs()));
    }

    protected final void endRequests() {
        commands.endOperations();
        removeRelayedRequests();
    }

    final SwitchCommands<R> getCommands() {
        return commands;
    }

    final void close(String reason) {
        timer.cancel();
        endRequests();
        connection.close(reason);
    }

    private boolean tryConsumeToken(TokenBuckets<Object> tokens) {
        long nowNs = proxy.loop().getMonotonicTimeNs();
        boolean hasToken = tokens.hasToken(this, nowNs);
        if (hasToken) {
            tokens.consumeToken(this, nowNs);
        }
        return hasToken;
    }

    private void onTimer() {
        arrivalClock.recordTick(channel.getStationClockMs());
        try {
            checkTimers();
        } catch (InvalidInputException exception) {
            close(String.valueOf(exception.getMessage()));
        }
        if (!proxy.activation().isActivated() && !proxy.activation().canActivateWithoutLeader()) {
            close(INACTIVE_REASON);
        }
    }
}
