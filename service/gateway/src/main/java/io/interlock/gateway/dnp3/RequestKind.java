package io.interlock.gateway.dnp3;

/** The purpose of a request to an outstation. */
enum RequestKind {
    /** Disables unsolicited responses. Its response has no objects, and so follows every response to an earlier read. */
    BARRIER,
    POLL,
    EVENT_POLL,
    /** Clears the restart indication, or sets the clock. */
    WRITE,
    CONTROL,
    RELAYED;

    boolean readsEvents() {
        return this == POLL || this == EVENT_POLL;
    }
}
