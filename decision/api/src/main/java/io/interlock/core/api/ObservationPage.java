package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Observations, newest first. {@code nextCursor} is null on the last page. */
public record ObservationPage(
        List<Observation> observations, @Nullable String nextCursor) {}
