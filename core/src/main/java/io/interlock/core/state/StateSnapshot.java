package io.interlock.core.state;

/** The complete replicated state as an immutable value. */
public record StateSnapshot(long version) {}
