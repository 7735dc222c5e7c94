package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/**
 * An operator's statement that supply plans must not use {@code source}, or its end. The rules ignore it.
 */
@SinceLevel(5)
public record SourceMark(String source, String station, boolean unavailable, String user, String justification)
        implements Resource {}
