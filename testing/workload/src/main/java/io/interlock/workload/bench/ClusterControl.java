package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * Controls a cluster that the benchmark has started: its processes, and the links between its simulated sites.
 *
 * @param clusterFileSupplier returns the current process ids
 * @param replicaStarter starts a killed replica again
 * @param siteIsolator cuts off the site of a replica
 * @param replicaDelayer adds milliseconds to each direction of the links of a replica
 * @param linkHealer ends both faults of the links
 */
public record ClusterControl(
        Supplier<ClusterFile> clusterFileSupplier,
        Consumer<String> replicaStarter,
        Consumer<String> siteIsolator,
        ObjLongConsumer<String> replicaDelayer,
        Runnable linkHealer) {}
