package io.interlock.faultharness.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of a {@link ProxiedCluster}.
 *
 * @param leaderTimeoutMs null for the default of {@code up}
 * @param siteRoundTripMs the delay between three sites of replicas and gateways; 0 for one site
 * @param hasOwnClocks whether each process runs under libfaketime
 * @param modelFile replaces the generated grid, or null
 * @param patchDirectory classes that replace those of the service, or null
 */
public record ClusterSettings(
        long seed,
        int stationCount,
        int replicaCount,
        boolean hasLogOnlyVoter,
        int iec104Percent,
        int dnp3Percent,
        int proxyPercent,
        List<String> iec104Behaviors,
        List<String> dnp3Behaviors,
        int updateRate,
        @Nullable Integer leaderTimeoutMs,
        int siteRoundTripMs,
        boolean hasStormEquipment,
        boolean hasOwnClocks,
        @Nullable Path modelFile,
        @Nullable Path patchDirectory) {}
