package io.interlock.core.state.log;

/**
 * One step of the state machine. It applies only in {@code term}, on top of {@code predecessorVersion}, and creates the
 * next network version.
 *
 * @param wallTimeMs a label in Unix milliseconds that no rule reads
 */
public record LogEntry(long term, long predecessorVersion, long logTimeMs, long wallTimeMs, EntryContent content) {}
