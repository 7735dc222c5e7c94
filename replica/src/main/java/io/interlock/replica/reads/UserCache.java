package io.interlock.replica.reads;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Event;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.CommitListener;
import io.interlock.replica.ReplicaContext;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ServiceException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Finds enabled users without a hand-off to the state thread. Only that thread fills and clears the cache, so an entry
 * never outlives the commit that revokes it. Misses are not cached, which bounds its size.
 */
public final class UserCache implements CommitListener {
    private static final int MAX_PENDING_MISSES = 2_048;

    private final ReplicaContext context;
    private final QueryRunner queries;
    private final Lookup lookup;
    private final Map<String, User> userByKey = new ConcurrentHashMap<>();
    private final Semaphore missLimit = new Semaphore(MAX_PENDING_MISSES);

    /** Finds a user by name or by token hash. */
    @FunctionalInterface
    public interface Lookup {
        @Nullable
        User findUser(InterlockState state, String key);
    }

    public UserCache(ReplicaContext context, QueryRunner queries, Lookup lookup) {
        this.context = context;
        this.queries = queries;
        this.lookup = lookup;
    }

    /** A key is reported as unknown only after a linearizable read, because it may have just been created. */
    public CompletableFuture<Optional<User>> findUser(String key) {
        User cached = userByKey.get(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(Optional.of(cached));
        }
        if (!missLimit.tryAcquire()) {
            return CompletableFuture.failedFuture(ServiceException.createOverloaded("Too many sign-ins are pending"));
        }
        return CompletableFuture.supplyAsync(() -> loadUser(context.committed().getState(), key), context.getLoop())
                .thenCompose(user -> user.isPresent()
                        ? CompletableFuture.completedFuture(user)
                        : queries.queryState(Consistency.LINEARIZABLE, state -> loadUser(state, key)))
                .whenComplete((user, error) -> missLimit.release());
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        for (Event event : effects.events()) {
            if (event.resource() instanceof Token || event.resource() instanceof AdminChange) {
                userByKey.clear();
            }
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {
        userByKey.clear();
    }

    private Optional<User> loadUser(InterlockState state, String key) {
        Optional<User> user = Optional.ofNullable(state.isBootstrapped() ? lookup.findUser(state, key) : null)
                .filter(found -> !found.disabled());
        user.ifPresent(found -> userByKey.put(key, found));
        return user;
    }
}
