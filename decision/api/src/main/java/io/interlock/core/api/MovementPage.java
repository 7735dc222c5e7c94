package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Movements, newest first. {@code nextCursor} is null on the last page. */
public record MovementPage(
        List<Movement> movements, @Nullable String nextCursor) {}
