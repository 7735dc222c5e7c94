package io.interlock.transport;

/** A timer, listener or dialer that can be stopped. */
@FunctionalInterface
public interface Cancellable {
    void cancel();
}
