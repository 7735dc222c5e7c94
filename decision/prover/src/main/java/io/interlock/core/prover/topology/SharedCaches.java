package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.prover.search.ProofCache;
import io.interlock.core.prover.search.SearchGuide;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What the threads share for all versions of one model. Thread-safe; no entry may rely on the version that produced it.
 *
 * @param spareContexts contexts that no thread uses, whose indexes were built before the model's activation
 */
record SharedCaches(
        SearchGuide guide,
        ProofCache proofs,
        SweepingSupportCache.Entries supports,
        Queue<TopologyState> spareContexts) {
    static SharedCaches createEmpty(NetworkState state) {
        return new SharedCaches(
                new SearchGuide(state.getModel(), new Facts(state).getFeatureIndex()),
                new ProofCache(),
                SweepingSupportCache.Entries.createEmpty(state.getModel()),
                new ConcurrentLinkedQueue<>());
    }
}
