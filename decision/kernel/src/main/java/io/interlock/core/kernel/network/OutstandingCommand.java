package io.interlock.core.kernel.network;

/**
 * The command of an outstanding permit. Its device may have moved or not.
 *
 * @param checkVersion the network version of the permit's last check, which selects its {@link RetainedReadings}
 * @param windowEndMs when the operating window of a dispatched command ends, on a clock that serves only to compare permits
 */
public record OutstandingCommand(
        String permitId, String holder, Command command, Phase phase, long checkVersion, long windowEndMs) {
    /** The {@code checkVersion} of a permit that retains no reading. */
    public static final long NO_RETENTION = Long.MAX_VALUE;

    /** Selects how a permit conflicts with a new command. */
    public enum Phase {
        ISSUED,
        DISPATCHED,
        /** Dispatched, and past its operating window. */
        OVERDUE
    }

    public boolean isDispatched() {
        return phase != Phase.ISSUED;
    }
}
