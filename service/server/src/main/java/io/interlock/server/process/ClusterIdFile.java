package io.interlock.server.process;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.Json;
import io.interlock.replication.consensus.ReplicatedLogs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Ties a data directory to the {@code clusterId} of a configuration. Its peers can reject foreign data, but the gateways
 * would follow a foreign log that elects itself.
 */
public final class ClusterIdFile {
    private static final String FILE_NAME = "cluster-id";

    private ClusterIdFile() {}

    /** Throws if the data directory of {@code replica} belongs to another cluster, and otherwise marks it. */
    public static void verifyOrCreate(ReplicaConfiguration replica) {
        Path file = replica.dataDirectory().resolve(FILE_NAME);
        Long expectedId = replica.clusterId();
        if (Files.exists(file)) {
            requireId(replica, Json.read(file, Long.class));
        } else if (expectedId != null) {
            // The data of release 4.0.0 has no such file, and is identified by its incarnation.
            ReplicatedLogs.findIncarnation(replica.createLogStorage()).ifPresent(id -> requireId(replica, id));
            Json.write(file, expectedId);
        }
    }

    private static void requireId(ReplicaConfiguration replica, long storedId) {
        if (!Objects.equals(replica.clusterId(), storedId)) {
            throw new InvalidInputException(
                    "%s holds the data of cluster %d, but clusterId is %s. Correct clusterId or, if the data is foreign, move it away so that %s copies that of its peers"
                            .formatted(
                                    replica.dataDirectory(),
                                    storedId,
                                    Objects.toString(replica.clusterId(), "not set"),
                                    replica.id()));
        }
    }
}
