package io.interlock.server.process;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.replication.consensus.ReplicatedLogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An administrator's statement that an empty replica replaces the lost host of its id. It holds for one start, so that the
 * host cannot repeat it after its own replacement.
 */
public final class HostReplacementFile {
    private HostReplacementFile() {}

    public static void create(ReplicaConfiguration replica) {
        if (ReplicatedLogs.findIncarnation(replica.createLogStorage()).isPresent()) {
            throw new InvalidInputException(
                    replica.dataDirectory() + " holds a log; only an empty replica can replace a host");
        }
        FileAccess.writeAtomically(locateFile(replica), new byte[0]);
    }

    /** Returns whether the file existed, and deletes it. */
    static boolean consume(ReplicaConfiguration replica) {
        try {
            boolean existed = Files.deleteIfExists(locateFile(replica));
            if (existed) {
                FileAccess.syncPath(replica.dataDirectory());
            }
            return existed;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot delete " + locateFile(replica) + ": " + FileAccess.describeError(e), e);
        }
    }

    private static Path locateFile(ReplicaConfiguration replica) {
        return replica.dataDirectory().resolve("REPLACE_HOST");
    }
}
