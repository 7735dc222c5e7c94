package io.interlock.replica.commit;

import io.interlock.archive.ModelStore;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.state.log.EntryContent.ModelChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Moves an inline model to the archives of all replicas. It logs one chunk at a time, so that commands pass between them. */
public final class ModelUploader {
    private ModelUploader() {}

    /**
     * Returns the reference to {@code model}. {@code chunkLogger} runs on any thread, for each chunk that the local archive lacks, and
     * its result must complete at the chunk's commit.
     */
    public static CompletableFuture<EncodedModel> uploadModel(
            ReplicaContext context, EncodedModel model, Function<ModelChunk, CompletableFuture<?>> chunkLogger) {
        return CompletableFuture.completedFuture(model)
                .thenComposeAsync(
                        inline -> {
                            context.committed().getArchiveWriter().writeBacklog();
                            ModelStore store = context.environment().archive().getModelStore();
                            List<String> chunkHashes = new ArrayList<>();
                            CompletableFuture<?> upload = CompletableFuture.allOf();
                            for (ModelChunk chunk : ModelStore.splitModel(inline)) {
                                chunkHashes.add(chunk.computeHash());
                                if (!store.hasChunk(chunkHashes.getLast())) {
                                    upload = upload.thenCompose(ignored -> chunkLogger.apply(chunk));
                                }
                            }
                            return upload.thenApply(
                                    ignored -> new EncodedModel(inline.hash(), "", List.copyOf(chunkHashes)));
                        },
                        context.environment().backgroundExecutor());
    }
}
