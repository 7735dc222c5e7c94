package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.NetworkVersion;

/** The immutable values of a {@link TopologyState}, with the caches that all threads share for its model. */
public final class TopologyVersion {
    final NetworkVersion network;
    final SharedCaches caches;

    TopologyVersion(NetworkVersion network, SharedCaches caches) {
        this.network = network;
        this.caches = caches;
    }
}
