package io.interlock.replica.commit;

import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.BinaryCodec;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of the stored snapshot, restored while a starting process opens its stores. Thread-safe. */
public final class PreloadedState {
    private CompletableFuture<Optional<Result>> result = CompletableFuture.completedFuture(Optional.empty());

    private record Result(ReplicaSnapshot snapshot, InterlockState state) {}

    /** Ignores a failure, which recurs and is reported when the snapshot is installed. */
    public synchronized void startLoading(
            Supplier<byte @Nullable []> snapshotReader, ModelCache models, Executor executor) {
        result = CompletableFuture.supplyAsync(
                        () -> Optional.ofNullable(snapshotReader.get())
                                .map(bytes -> BinaryCodec.decode(bytes, ReplicaSnapshot.class))
                                .map(snapshot -> new Result(snapshot, snapshot.restoreState(models))),
                        executor)
                .exceptionally(error -> Optional.empty());
    }

    /** Waits for the state, and returns it if it is that of {@code snapshot}. It is mutable, so only one call gets it. */
    synchronized Optional<InterlockState> takeState(ReplicaSnapshot snapshot) {
        Optional<Result> loaded = result.join();
        result = CompletableFuture.completedFuture(Optional.empty());
        return loaded.filter(value -> Arrays.equals(value.snapshot().state(), snapshot.state()))
                .map(Result::state);
    }
}
