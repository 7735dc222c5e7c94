package io.interlock.core.api.schedule;

import org.jspecify.annotations.Nullable;

/** A request to restore the supply of one load, of one station or, if both are null, of the whole grid. */
public record SupplyRequest(@Nullable String load, @Nullable String station) {}
