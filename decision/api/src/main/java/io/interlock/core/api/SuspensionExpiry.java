package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** The end of the suspension that the change {@code changeId} began, after which the rules use {@code sensor} again. */
@SinceLevel(4)
public record SuspensionExpiry(String sensor, String changeId, ExpiryCause cause) implements Resource {}
