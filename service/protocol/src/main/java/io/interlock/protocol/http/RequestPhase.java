package io.interlock.protocol.http;

/** Where a logged request is, between its HTTP header and its response. A request can enter a phase several times. */
public enum RequestPhase {
    /** Authentication, and reading and parsing the body. */
    RECEIVING,
    /** Waiting for a leader, or for the answer of a leader on another replica. */
    ROUTING,
    /** Waiting for the state thread: in its task queue, and in the leader's request queue. */
    QUEUED,
    /** On the leader's state thread. */
    DECIDING,
    /** Waiting for a worker. */
    WORKER_QUEUED,
    /** On a worker. */
    SEARCHING,
    /** Decided, and waiting for the rest of its batch and for the encoder thread. */
    BATCHING,
    ENCODING,
    /** Waiting until a majority has synced the entry. */
    REPLICATING,
    /** Committed, and waiting until the state thread has applied the commit. */
    APPLYING,
    /** The hand-off to the HTTP thread, and encoding and writing the response. */
    REPLYING
}
