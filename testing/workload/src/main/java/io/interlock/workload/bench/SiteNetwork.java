package io.interlock.workload.bench;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Controls the links between simulated sites.
 *
 * @param siteIsolator cuts off the site of a replica
 * @param replicaDelayer adds milliseconds to each direction of the links of a replica
 * @param linkHealer ends both faults
 */
public record SiteNetwork(Consumer<String> siteIsolator, ObjLongConsumer<String> replicaDelayer, Runnable linkHealer) {}
