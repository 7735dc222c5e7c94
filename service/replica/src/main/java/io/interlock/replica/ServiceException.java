package io.interlock.replica;

/** A call to {@link ReplicaService} that got no answer, and that the client may retry. */
public final class ServiceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The cause of the failure. */
    public enum Kind {
        /** HTTP 429: this attempt was shed. */
        OVERLOADED,
        /** HTTP 503: the outcome is unknown until a retry with the same {@code requestId} settles it. */
        UNAVAILABLE
    }

    private final Kind kind;

    public ServiceException(Kind kind, String message) {
        // Shedding must be cheap, so there is no stack trace.
        super(message, null, false, false);
        this.kind = kind;
    }

    public static ServiceException createOverloaded(String message) {
        return new ServiceException(Kind.OVERLOADED, message);
    }

    public static ServiceException createUnavailable(String message) {
        return new ServiceException(Kind.UNAVAILABLE, message);
    }

    public static ServiceException createNoQuorum() {
        return createUnavailable("This replica has no contact with a majority of replicas, or is catching up");
    }

    public Kind getKind() {
        return kind;
    }
}
