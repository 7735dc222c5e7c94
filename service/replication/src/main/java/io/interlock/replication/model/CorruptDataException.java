package io.interlock.replication.model;

/** Stored or received bytes are malformed or fail their checksum. */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }
}
