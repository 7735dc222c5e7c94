package io.interlock.replication.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Blocking work on a {@link Storage}. */
@FunctionalInterface
public interface StorageTask {
    void run() throws IOException;

    /** Runs {@code task} on {@code executor}, and passes any failure to {@code failureHandler} on the same thread. */
    static void submit(Executor executor, Consumer<Throwable> failureHandler, StorageTask task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException | RuntimeException | OutOfMemoryError failure) {
                failureHandler.accept(failure);
            }
        });
    }
}
