package io.interlock.core.loading;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelMemo;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The latest {@link TopologySnapshot} of any thread, for one model. Results depend on it only through rounding. Thread-safe. */
public final class SharedFactorization {
    private static final ModelMemo<SharedFactorization> INSTANCES = new ModelMemo<>(SharedFactorization::new);

    /** {@link #refreshFactorization} keeps the rank this low. */
    private static final int REFRESH_RANK = 12;

    /** A request that finds a higher rank factorizes, which leaves room for the commands of its own cases. */
    static final int MAX_STATE_RANK = 64;

    private final FlowNetwork network;
    private final AtomicReference<@Nullable TopologySnapshot> latestSnapshot = new AtomicReference<>();

    private SharedFactorization(GridModel model) {
        network = new FlowNetwork(model);
    }

    /** Does the work that grows with the grid, so that no check of a version near {@code state} has to. Call it off the path of requests. */
    public static void refreshFactorization(NetworkState state) {
        if (DcLoadFlow.hasRatings(state.getModel())) {
            var unused = getSnapshot(state, REFRESH_RANK);
        }
    }

    static FlowNetwork getNetwork(GridModel model) {
        return INSTANCES.getValue(model).network;
    }

    static TopologySnapshot getSnapshot(NetworkState state, int maxRank) {
        SharedFactorization shared = INSTANCES.getValue(state.getModel());
        TopologySnapshot previous = shared.latestSnapshot.get();
        TopologySnapshot snapshot = previous == null
                ? TopologySnapshot.computeSnapshot(shared.network, state)
                : previous.followState(state).limitRank(maxRank);
        // A concurrent update of an old factorization must not replace a new one.
        if (snapshot.topology().rank == 0) {
            shared.latestSnapshot.set(snapshot);
        } else {
            shared.latestSnapshot.compareAndSet(previous, snapshot);
        }
        return snapshot;
    }
}
