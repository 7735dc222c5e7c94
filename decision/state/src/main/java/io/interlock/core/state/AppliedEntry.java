package io.interlock.core.state;

import io.interlock.core.state.log.LogEntry;

/** A log entry with its result. Immutable. If the entry was ignored, {@code successor} is {@code predecessor}. */
public record AppliedEntry(StateVersion predecessor, LogEntry entry, Effects effects, StateVersion successor) {}
