package io.interlock.workload;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs many asynchronous calls with bounded concurrency. */
public final class Batches {
    private static final int BATCH_SIZE = 25;

    private Batches() {}

    /** Blocks until {@code call} has completed for every element, and throws the first failure. */
    public static <T> void runInBatches(List<T> elements, Function<T, CompletableFuture<?>> call) {
        runInBatches(elements, BATCH_SIZE, call);
    }

    public static <T> void runInBatches(List<T> elements, int batchSize, Function<T, CompletableFuture<?>> call) {
        for (int startIndex = 0; startIndex < elements.size(); startIndex += batchSize) {
            List<T> batch = elements.subList(startIndex, Math.min(startIndex + batchSize, elements.size()));
            CompletableFuture.allOf(batch.stream().map(call).toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }
}
