package io.interlock.gateway.driver;

import org.jspecify.annotations.Nullable;

/**
 * Receives the data of one sensor or contact in wire order, as a {@link io.interlock.gateway.stream.RawValue}. A result of true
 * asks the driver for an early poll.
 */
public interface ObjectListener {
    /** The time tag of an event as an instant, and its age at the arrival. Both depend on the station's wall clock. */
    record EventTime(long epochMs, long ageMs) {}

    void onPollStart();

    /** The driver asserts that {@code rawValue} answers the latest poll, or an earlier request from {@code sendTimeNs} on. */
    boolean onPollValue(int rawValue, long sendTimeNs, long nowNs);

    /** The reply to the latest poll has ended without this object. */
    void onOmission();

    /** Receives a spontaneous or cyclic value. Only that of a switch can have a {@code time}. */
    boolean onEvent(int rawValue, @Nullable EventTime time, long nowNs);

    /** Receives a value of the station's image that answers no known request. */
    boolean onUndatedValue(int rawValue);
}
