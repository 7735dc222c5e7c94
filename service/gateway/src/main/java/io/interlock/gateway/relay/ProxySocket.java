package io.interlock.gateway.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket of one proxy address, which can refuse connections for a time. Thread-safe. */
final class ProxySocket implements Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProxySocket.class);
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final Function<ProxySocket, Cancellable> binder;
    private Cancellable binding;
    private @Nullable Cancellable resumptionTimer;
    private boolean hasReportedFailure;
    private boolean isCancelled;

    /** {@code binder} starts to listen, and throws {@link UncheckedIOException} if it cannot. */
    ProxySocket(EventLoop loop, Function<ProxySocket, Cancellable> binder) {
        this.loop = loop;
        this.binder = binder;
        synchronized (this) {
            binding = binder.apply(this);
        }
    }

    /** Stops listening until {@code canServe}, which runs on the loop, is true. */
    synchronized void suspendUntil(BooleanSupplier canServe) {
        if (resumptionTimer == null && !isCancelled) {
            binding.cancel();
            resumptionTimer = loop.schedulePeriodically(CHECK_INTERVAL_NS, () -> {
                if (canServe.getAsBoolean()) {
                    resumeListening();
                }
            });
        }
    }

    @Override
    public synchronized void cancel() {
        isCancelled = true;
        (resumptionTimer == null ? binding : resumptionTimer).cancel();
    }

    private synchronized void resumeListening() {
        if (resumptionTimer == null || isCancelled) {
            return;
        }
        try {
            binding = binder.apply(this);
            resumptionTimer.cancel();
            resumptionTimer = null;
            hasReportedFailure = false;
        } catch (UncheckedIOException exception) {
            if (!hasReportedFailure) {
                LOGGER.error("The SCADA cannot connect, retrying: {}", exception.getMessage());
            }
            hasReportedFailure = true;
        }
    }
}
