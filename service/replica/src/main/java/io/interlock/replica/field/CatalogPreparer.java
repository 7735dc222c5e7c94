package io.interlock.replica.field;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.state.Effects;
import io.interlock.replica.CommitListener;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;

/** Computes in the background how each proposed model would change the gateways' catalog. */
public final class CatalogPreparer implements CommitListener {
    private final ReplicaContext context;

    public CatalogPreparer(ReplicaContext context) {
        this.context = context;
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        EncodedModel proposed = effects.proposedModel();
        if (proposed != null) {
            CatalogProvider active = new CatalogProvider(
                    StateSummary.of(context.committed().getState()),
                    context.settings().initialSettings(),
                    null);
            context.environment()
                    .modelExecutor()
                    .execute(() -> active.prepareChanges(
                            proposed.hash(), context.environment().models().prepareModel(proposed)));
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {}
}
