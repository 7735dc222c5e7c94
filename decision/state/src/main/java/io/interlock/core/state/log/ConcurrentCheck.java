package io.interlock.core.state.log;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a check that ran beside others, on the network version that its decision names. That version can precede the
 * entry's predecessor. See "Concurrent checks" in docs/safety.md.
 *
 * @param logTimeMs the time of the check, at which no timer of that version was due
 * @param sequence the number under which later checks counted the command as pending, or 0 if none did
 * @param pendingCommands those that the check counted as outstanding, besides the permits of its version
 */
@SinceLevel(ConcurrentCheck.FORMAT_LEVEL)
public record ConcurrentCheck(long logTimeMs, long sequence, List<PendingCommand> pendingCommands) {
    public static final int FORMAT_LEVEL = 5;

    /** The longest time from a check to its entry. */
    public static final long MAX_AGE_MS = 500;

    /** The most entries between the version of a check and its entry. */
    public static final int MAX_ENTRY_COUNT = 16_384;

    /**
     * A command that may get a permit, or be dispatched, but whose decision is not logged yet.
     *
     * @param sequence unique in its term
     * @param checkVersion the network version of its check
     * @param permitId the ISSUED permit that it dispatches, or null for a new one
     */
    public record PendingCommand(
            long sequence,
            long checkVersion,
            String device,
            Action action,
            boolean synchronize,
            boolean dispatch,
            @Nullable String permitId) {}
}
