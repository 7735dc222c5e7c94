package io.interlock.replication.raft;

import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Entry;

/**
 * A committed entry on its way to the application.
 *
 * @param cluster the cluster state after {@code entry}
 * @param isSnapshotDue whether a snapshot is needed at or after this entry
 */
public record CommittedEntry(Entry entry, ClusterState cluster, boolean isSnapshotDue) {}
