package io.interlock.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Establishes one TCP connection. The first socket waits for the whole timeout, for a peer that accepts slowly. Its SYNs
 * back off exponentially, so a short-lived socket beside it finds a peer that returns. The first to connect closes the other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty returns the same future from addListener and close.
final class ConnectRace {
    static final int RETRY_INTERVAL_MS = 2_000;

    private final Bootstrap bootstrap;
    private final InetSocketAddress address;
    private final Consumer<Throwable> failureListener;
    private final List<Channel> channels = new ArrayList<>();
    private boolean isFinished;

    /** {@code bootstrap} must have a single event loop, on which {@link #start} and {@code failureListener} run. */
    ConnectRace(Bootstrap bootstrap, InetSocketAddress address, Consumer<Throwable> failureListener) {
        this.bootstrap = bootstrap;
        this.address = address;
        this.failureListener = failureListener;
    }

    void start(int timeoutMs) {
        connectSocket(timeoutMs);
        if (timeoutMs > RETRY_INTERVAL_MS) {
            scheduleRetry();
        }
    }

    private void scheduleRetry() {
        bootstrap.config().group().schedule(this::replaceSecondSocket, RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void replaceSecondSocket() {
        if (!isFinished) {
            if (channels.size() > 1) {
                channels.removeLast().close();
            }
            connectSocket(/* timeoutMs= */ 0);
            scheduleRetry();
        }
    }

    private void connectSocket(int timeoutMs) {
        ChannelFuture attempt = bootstrap
                .clone()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .connect(address);
        channels.add(attempt.channel());
        attempt.addListener(ignored -> {
            if (channels.remove(attempt.channel()) && !isFinished) {
                isFinished = true;
                List.copyOf(channels).forEach(Channel::close);
                if (!attempt.isSuccess()) {
                    failureListener.accept(attempt.cause());
                }
            }
        });
    }
}
