package io.interlock.gateway.driver;

import org.jspecify.annotations.Nullable;

/**
 * Receives the data of one sensor or contact in wire order, as a {@link io.interlock.gateway.stream.RawValue}. A result of true
 * asks the driver for an early poll.
 */
public interface ObjectListener {
    /**
     * What the station states about an event.
     *
     * @param timeTagMs on the station's wall clock, if the event has a valid tag
     * @param isCommanded true if a remote command has caused it
     * @param earliestTimeNs precedes the event; null if the station sends events as they occur, so that their order shows that
     */
    record EventDetails(
            @Nullable Long timeTagMs,
            boolean isCommanded,
            @Nullable Long earliestTimeNs) {
        public static final EventDetails NONE = new EventDetails(null, false, null);
    }

    /** Discards all data. */
    ObjectListener IGNORING = new ObjectListener() {
        @Override
        public void onPollStart() {}

        @Override
        public boolean onPollValue(int rawValue, long sendTimeNs, long nowNs) {
            return false;
        }

        @Override
        public void onOmission() {}

        @Override
        public boolean onEvent(int rawValue, EventDetails details, long nowNs) {
            return false;
        }

        @Override
        public boolean onUndatedValue(int rawValue) {
            return false;
        }

        @Override
        public boolean onUndecodableValue(long nowNs) {
            return false;
        }

        @Override
        public boolean needsEventDetails(int eventValue, long nowNs) {
            return false;
        }
    };

    void onPollStart();

    /** The driver asserts that {@code rawValue} answers the latest poll, or an earlier request from {@code sendTimeNs} on. */
    boolean onPollValue(int rawValue, long sendTimeNs, long nowNs);

    /** The reply to the latest poll has ended without this object. */
    void onOmission();

    /** Receives a spontaneous or cyclic value.  */
    boolean onEvent(int rawValue, EventDetails details, long nowNs);

    /** Receives a value of the station's image that answers no known request. */
    boolean onUndatedValue(int rawValue);

    /** Data that cannot be decoded has arrived, and may show a change. */
    boolean onUndecodableValue(long nowNs);

    /** Returns false if the next event, which has {@code eventValue}, needs no {@link EventDetails}, which saves their decoding. */
    boolean needsEventDetails(int eventValue, long nowNs);
}
