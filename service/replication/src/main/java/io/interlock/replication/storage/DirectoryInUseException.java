package io.interlock.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Another process holds the lock of a {@link Storage}. */
public final class DirectoryInUseException extends IOException {
    private static final long serialVersionUID = 1;

    DirectoryInUseException(Path directory) {
        super("directory " + directory + " is in use by another process");
    }
}
