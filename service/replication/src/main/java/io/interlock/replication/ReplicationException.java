package io.interlock.replication;

/** The failure of an operation of {@link ReplicatedLog}. */
public final class ReplicationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What the caller can do about the failure. */
    public enum Kind {
        /** Send the request to the leader. */
        NOT_LEADER,
        /** Retry later; the outcome may be unknown. */
        UNAVAILABLE,
        /** Correct the request. */
        INVALID_REQUEST
    }

    private final Kind kind;

    public ReplicationException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
