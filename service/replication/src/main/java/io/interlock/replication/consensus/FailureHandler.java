package io.interlock.replication.consensus;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Stops a replica at its first failure, on whichever thread that happens. Thread-safe. */
final class FailureHandler {
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final BiConsumer<String, Throwable> firstFailureHandler;

    FailureHandler(BiConsumer<String, Throwable> firstFailureHandler) {
        this.firstFailureHandler = firstFailureHandler;
    }

    boolean isStopped() {
        return isStopped.get();
    }

    /** Returns whether this call, and no earlier one, stopped the replica. */
    boolean markStopped() {
        return isStopped.compareAndSet(false, true);
    }

    void reportFailure(String context, Throwable cause) {
        if (markStopped()) {
            firstFailureHandler.accept(
                    context + ": " + Objects.requireNonNullElseGet(cause.getMessage(), cause::toString), cause);
        }
    }

    /** Runs {@code task} unless the replica has stopped. An exception stops it; an error also propagates. */
    void runGuarded(String context, Runnable task) {
        try {
            if (!isStopped()) {
                task.run();
            }
        } catch (RuntimeException failure) {
            reportFailure(context, failure);
        } catch (Error failure) {
            reportFailure(context, failure);
            throw failure;
        }
    }
}
