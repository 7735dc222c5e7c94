package io.interlock.protocol.http;

import io.interlock.core.api.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decisions, newest first. {@code nextCursor} continues the search, and is null on the last page. */
public record DecisionPage(
        List<Decision> decisions, @Nullable String nextCursor) {}
