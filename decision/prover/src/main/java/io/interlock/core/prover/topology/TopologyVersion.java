package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.NetworkVersion;
import java.util.function.IntConsumer;

/** The immutable values of a {@link TopologyState}, with the caches that all threads share for its model. */
public final class TopologyVersion {
    final NetworkVersion network;
    final SharedCaches caches;

    TopologyVersion(NetworkVersion network, SharedCaches caches) {
        this.network = network;
        this.caches = caches;
    }

    /** Returns a spare context after it has moved to this version, or a new one. */
    public TopologyState takeSpareContext() {
        TopologyState spare = caches.spareContexts().poll();
        return spare == null ? new TopologyState(this) : spare.openVersion(this);
    }

    /** Keeps {@code context}, which came from {@link #takeSpareContext}, for another thread. The caller must no longer use it. */
    public void addSpareContext(TopologyState context) {
        caches.spareContexts().add(context);
    }

    /** As {@link NetworkState#forEachDifferentKey}, for a {@code state} of the same model. */
    public void forEachDifferentKey(NetworkState state, IntConsumer action) {
        state.forEachDifferentKey(network, action);
    }
}
