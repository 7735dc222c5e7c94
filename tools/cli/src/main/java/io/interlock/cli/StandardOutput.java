package io.interlock.cli;

import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a reader that has closed its pipe, as {@code head} does, from other write errors. */
public final class StandardOutput {
    /** The status of a process that SIGPIPE has ended. */
    static final int EXIT_CLOSED_PIPE = 141;

    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int FIFO_TYPE = 0x1000;

    /** Ends the command without a message. */
    static final class ClosedPipeException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private StandardOutput() {}

    /** Returns the exception for a failed write to standard output. */
    public static RuntimeException createWriteError(String message) {
        return isPipe() ? new ClosedPipeException() : new InvalidInputException(message);
    }

    /** The JVM ignores SIGPIPE, and reports EPIPE only as a localized text. */
    private static boolean isPipe() {
        try {
            return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK) == FIFO_TYPE;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }
}
