package io.interlock.core.api;

import org.jspecify.annotations.Nullable;

/**
 * The value that an unknown point had before. It is for display only and may be wrong by now.
 *
 * @param ageMs an upper bound on the time since it was true, or null if there is none
 */
public record LastKnownValue(Reading value, @Nullable Long ageMs) {}
