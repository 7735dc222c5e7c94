package io.interlock.core.planning.study;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs checks that a study has assumed to pass, on an executor. Each of a few mirrors of that study repeats all its changes,
 * and runs a share of the checks in the same state. Only the study's thread may call an instance. See journal/supply-plans.md.
 */
public final class DeferredChecks {
    private static final int MIRROR_COUNT = 2;

    /** About 20 ms of work, after which the executor can run other tasks. */
    private static final int BATCH_SIZE = 512;

    private final Executor executor;
    private final List<CompletableFuture<Study>> mirrors = new ArrayList<>();
    private final AtomicBoolean hasRefusal = new AtomicBoolean();
    private List<Operation> batch = new ArrayList<>();
    private int batchCount;

    /** Exactly one of the components is null. */
    private record Operation(
            @Nullable Consumer<Study> change, @Nullable Command check) {}

    /** Ends the planning, because a command that it has assumed to pass is refused. */
    public static final class RefusedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    DeferredChecks(InterlockState state, Executor executor) {
        this.executor = executor;
        StateVersion version = state.publishVersion();
        for (int index = 0; index < MIRROR_COUNT; index++) {
            mirrors.add(CompletableFuture.supplyAsync(() -> new Study(version.openState()), executor));
        }
    }

    void addChange(Consumer<Study> change) {
        batch.add(new Operation(change, null));
    }

    /** Throws {@link RefusedException} once an earlier check has failed. */
    void addCheck(Command command) {
        batch.add(new Operation(null, command));
        if (batch.size() >= BATCH_SIZE) {
            submitBatch();
            requireNoRefusal();
        }
    }

    /** Waits for the submitted checks, and throws {@link RefusedException} if one has failed. */
    void awaitChecks() {
        mirrors.forEach(CompletableFuture::join);
        requireNoRefusal();
    }

    private void requireNoRefusal() {
        if (hasRefusal.get()) {
            throw new RefusedException();
        }
    }

    void submitBatch() {
        List<Operation> operations = batch;
        batch = new ArrayList<>();
        for (int index = 0; index < MIRROR_COUNT; index++) {
            boolean runsChecks = index == batchCount % MIRROR_COUNT;
            mirrors.set(
                    index,
                    mirrors.get(index).thenApplyAsync(mirror -> runBatch(mirror, operations, runsChecks), executor));
        }
        batchCount++;
    }

    private Study runBatch(Study mirror, List<Operation> operations, boolean runsChecks) {
        for (int index = 0; index < operations.size() && !hasRefusal.get(); index++) {
            Operation operation = operations.get(index);
            if (operation.change() != null) {
                operation.change().accept(mirror);
            } else if (runsChecks && !isPermitted(mirror, requireNonNull(operation.check()))) {
                hasRefusal.set(true);
            }
        }
        return mirror;
    }

    private static boolean isPermitted(Study mirror, Command command) {
        return mirror.checkCommand(command).isEmpty() && mirror.findCloseObstacle(command) == null;
    }
}
