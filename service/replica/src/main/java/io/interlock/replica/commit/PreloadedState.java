package io.interlock.replica.commit;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.interlock.core.api.EncodedModel;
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

    /** The part of a {@code StateSnapshot} that leads to its model. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record PartialState(PartialNetwork network) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record PartialNetwork(EncodedModel model) {}

    /** Ignores a failure, which recurs and is reported when the snapshot is installed. */
    public synchronized void startLoading(
            Supplier<byte @Nullable []> snapshotReader, ModelCache models, Executor executor) {
        result = CompletableFuture.supplyAsync(
                        () -> Optional.ofNullable(snapshotReader.get())
                                .map(bytes -> BinaryCodec.decode(bytes, ReplicaSnapshot.class))
                                .map(snapshot -> restoreState(snapshot, models, executor)),
                        executor)
                .exceptionally(error -> Optional.empty());
    }

    /** Compiles the model while the rest of the state is decoded. In a cold JVM each takes about 0.5 s. */
    private static Result restoreState(ReplicaSnapshot snapshot, ModelCache models, Executor executor) {
        EncodedModel model = BinaryCodec.decode(snapshot.state(), PartialState.class)
                .network()
                .model();
        var unused = CompletableFuture.runAsync(() -> models.prepareModel(model), executor);
        return new Result(snapshot, snapshot.restoreState(models));
    }

    /** Waits for the state, and returns it if it is that of {@code snapshot}. It is mutable, so only one call gets it. */
    synchronized Optional<InterlockState> takeState(ReplicaSnapshot snapshot) {
        Optional<Result> loaded = result.join();
        result = CompletableFuture.completedFuture(Optional.empty());
        return loaded.filter(value -> Arrays.equals(value.snapshot().state(), snapshot.state()))
                .map(Result::state);
    }
}
