package io.interlock.gateway.stream;

import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.Map;

/** The leader's data that drivers read. Until a leader has sent its catalog, there are no stations. */
public record ClusterView(long incarnation, String catalogId, Map<String, StationPoints> stations) {
    public static final ClusterView INITIAL = new ClusterView(0, "", Map.of());

    public boolean hasCatalog() {
        return !catalogId.isEmpty();
    }
}
