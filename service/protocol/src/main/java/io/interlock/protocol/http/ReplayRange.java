package io.interlock.protocol.http;

/** The first and last state that one replica can replay. */
public record ReplayRange(Moment first, Moment last) {
    /** A network version, with the time of the log entry that created it. */
    public record Moment(long networkVersion, long wallTimeMs) {}
}
