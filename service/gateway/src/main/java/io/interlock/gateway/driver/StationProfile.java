package io.interlock.gateway.driver;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.concurrent.TimeUnit;

/**
 * The properties of an outstation that its protocol does not reveal, and on which the interpretation of its data depends.
 *
 * @param maxCacheAgeMs the greatest age of the image with which it answers a poll; 0 if replies show the current image
 * @param hasListeningStandby true if the standby may start its connection too, and then gets every event
 * @param allowsHandover true if the configuration attests that a successor misses no event; a default does not
 */
public record StationProfile(
        EventQueue eventQueue, long maxCacheAgeMs, boolean hasListeningStandby, boolean allowsHandover) {
    public static final int DEFAULT_MAX_CACHE_AGE_MS = 10_000;

    /** Which connections get an event. */
    public enum EventQueue {
        /** The started one. A start ends data transfer on every other connection. */
        EXCLUSIVE("exclusive"),
        /** Every started one. */
        PER_CONNECTION("perConnection"),
        /** Any one of the started ones. */
        SHARED("shared");

        private final String settingValue;

        EventQueue(String settingValue) {
            this.settingValue = settingValue;
        }

        @JsonValue
        @Override
        public String toString() {
            return settingValue;
        }
    }

    public long getMaxCacheAgeNs() {
        return TimeUnit.MILLISECONDS.toNanos(maxCacheAgeMs);
    }
}
