package io.interlock.workload.bench;

/** A fault that hits whichever replica leads {@code second} seconds after the start of the measurement. */
public record LeaderFault(Kind kind, int second) {
    /** What happens to the leader. */
    public enum Kind {
        /** SIGKILL, without a restart. */
        KILL,
        /** SIGKILL, and a restart after 3 s. */
        RESTART,
        /** It stops for 3 s. */
        PAUSE,
        /** It runs for 3 ms in every 30, for about 4.5 s. */
        SLOW,
        /** It shares one core with busy processes for 3 s, so it is slow but never silent. */
        STARVE,
        /** It and each other replica stop for 100 ms in turn, ten times within 5 s. */
        STALL,
        /** Its links take 100 ms longer in each direction, for 3 s. */
        DELAY,
        /** Its site is cut off for 3 s, and then returns. */
        ISOLATE;

        public boolean needsSites() {
            return this == DELAY || this == ISOLATE;
        }
    }
}
