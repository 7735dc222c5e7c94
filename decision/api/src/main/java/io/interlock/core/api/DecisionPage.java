package io.interlock.core.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a search. More decisions may follow while {@code nextCursor} is not null, even after a short page.
 *
 * @param currentPermits the current value of each permit that a decision names, by id
 */
public record DecisionPage(
        List<Decision> decisions, @Nullable String nextCursor, Map<String, Permit> currentPermits) {}
