package io.interlock.replica.commit;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateVersion;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the migration to each proposed model close to the committed state, so that the activation applies only a small
 * difference, and the permits have their supports on that model. Used on the thread of that state.
 */
final class ActivationPreparer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActivationPreparer.class);
    private static final long INTERVAL_MS = 1_000;

    private final ModelCache models;
    private final Executor executor;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private long lastLogTimeMs;
    private String activeModelHash = "";

    ActivationPreparer(ModelCache models, Executor executor) {
        this.models = models;
        this.executor = executor;
    }

    /** Takes each committed entry, and the {@code state} after it. */
    void handleEntry(AppliedEntry applied, InterlockState state) {
        if (state.isBootstrapped() && !state.getEncodedModel().hash().equals(activeModelHash)) {
            // With two large models in the heap, the collector marks continuously. See journal/reserve-capacity.md.
            models.removeModel(activeModelHash);
            activeModelHash = state.getEncodedModel().hash();
        }
        if (applied.effects().proposedModel() == null && Math.abs(state.getLogTimeMs() - lastLogTimeMs) < INTERVAL_MS) {
            return;
        }
        lastLogTimeMs = state.getLogTimeMs();
        List<EncodedModel> proposed = state.getProposedModels();
        models.retainPreparations(proposed);
        if (!proposed.isEmpty() && isRunning.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    prepareProposedModels(applied.successor(), 1);
                } finally {
                    isRunning.set(false);
                }
            });
        }
    }

    /** As {@link StateQueries#prepareContexts}, for each proposed model. */
    static void prepareProposedModels(StateVersion version, int contextCount) {
        for (EncodedModel model : version.openState().getProposedModels()) {
            try {
                StateQueries.prepareContexts(version, model, contextCount);
            } catch (RuntimeException e) {
                // The model lacks a device or tag that is now in use. Until that ends, its approval is rejected too.
                LOGGER.debug("Cannot prepare the activation of model {}", model.hash(), e);
            }
        }
    }
}
