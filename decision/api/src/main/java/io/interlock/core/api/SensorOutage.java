package io.interlock.core.api;

/** A voltage sensor that the rules ignore until {@code expiresAtLogTimeMs}, because of the change {@code changeId}. */
public record SensorOutage(String sensor, String changeId, long expiresAtLogTimeMs) {}
