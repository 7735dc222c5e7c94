package io.interlock.server.process;

import io.interlock.core.api.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replication.consensus.ReplicatedLogs;
import java.util.List;

/**
 * Creates the data directories of a new cluster. A running replica never does so, because one that has lost its disk
 * could then found a second cluster.
 */
public final class ClusterBootstrap {
    private ClusterBootstrap() {}

    /** Validates the initial state, and writes it to the empty data directory of each of {@code replicas}. */
    public static void initialize(
            List<ReplicaConfiguration> replicas,
            ModelDefinition model,
            RuleModes rules,
            List<EntryContent.Account> accounts) {
        long incarnation = System.currentTimeMillis();
        byte[] snapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(incarnation, ModelCodec.encodeModel(model), rules, accounts), incarnation);
        for (ReplicaConfiguration replica : replicas) {
            ClusterIdFile.verifyOrCreate(replica);
            ReplicatedLogs.bootstrap(replica.createLogStorage(), replica.id(), incarnation, replica.peers(), snapshot);
        }
    }
}
