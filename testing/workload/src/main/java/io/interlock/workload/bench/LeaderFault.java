package io.interlock.workload.bench;

/** A fault that hits whichever replica leads {@code second} seconds after the start of the measurement. */
public record LeaderFault(Kind kind, int second) {
    /** What happens to the leader's process. */
    public enum Kind {
        /** SIGKILL, without a restart. */
        KILL,
        /** It stops for 3 s. */
        PAUSE,
        /** It runs for 3 ms in every 30, for about 4.5 s. */
        SLOW
    }
}
