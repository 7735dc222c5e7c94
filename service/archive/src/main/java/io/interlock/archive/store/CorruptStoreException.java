package io.interlock.archive.store;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Stored data is damaged or missing, so that opening the store again would not help. */
public final class CorruptStoreException extends UncheckedIOException {
    private static final long serialVersionUID = 1L;

    public CorruptStoreException(String message) {
        super(message, new IOException(message));
    }
}
