package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a search. More decisions may follow while {@code nextCursor} is not null, even after a short page. */
public record DecisionPage(
        List<Decision> decisions, @Nullable String nextCursor) {}
