package io.interlock.server.http;

import io.interlock.console.view.ModelSearch;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.ModelCache;
import io.interlock.replica.ReplicaService;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the search index of the active model and of each proposed one on its own thread, so that no search waits for it. */
final class IndexPreparer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexPreparer.class);
    private static final long INTERVAL_SECONDS = 1;

    private final ReplicaService service;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("index-preparer").daemon().factory());

    private IndexPreparer(ReplicaService service) {
        this.service = service;
    }

    static IndexPreparer start(ReplicaService service) {
        IndexPreparer preparer = new IndexPreparer(service);
        var unused = preparer.executor.scheduleWithFixedDelay(
                preparer::prepareIndexes, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
        return preparer;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void prepareIndexes() {
        record Models(GridModel active, List<EncodedModel> proposed, ModelCache cache) {}
        try {
            Models models = service.queryState(
                            ReplicaService.SYSTEM_USER,
                            ReplicaService.Consistency.RECENT,
                            state -> new Models(state.getModel(), state.getProposedModels(), state.getModels()))
                    .join();
            ModelSearch.prepareIndex(models.active());
            models.proposed()
                    .forEach(model -> ModelSearch.prepareIndex(models.cache().prepareModel(model)));
        } catch (RuntimeException e) {
            // Without a quorum the query fails. A search builds a missing index itself.
            LOGGER.debug("Cannot prepare the search index", e);
        }
    }
}
