package io.interlock.server.http.routes;

import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Parses large bodies on the shared workers, one at a time for each user, so that no user occupies them all. Thread-safe. */
final class UploadParser {
    private static final int MAX_PENDING_PER_USER = 256;

    private final Executor workers;
    private final Map<String, Backlog> backlogByUser = new HashMap<>();

    private record Backlog(CompletableFuture<?> lastTask, int taskCount) {}

    UploadParser(Executor workers) {
        this.workers = workers;
    }

    <T> CompletableFuture<T> parseBody(Exchange exchange, Supplier<T> parser) {
        return submitTask(exchange.getUser().name(), () -> {
            if (exchange.request().response().closed()) {
                throw new ProblemException(400, "The client has closed the request");
            }
            return parser.get();
        });
    }

    synchronized <T> CompletableFuture<T> submitTask(String user, Supplier<T> task) {
        Backlog backlog = backlogByUser.getOrDefault(user, new Backlog(CompletableFuture.completedFuture(null), 0));
        if (backlog.taskCount() >= MAX_PENDING_PER_USER) {
            throw new ProblemException(429, "This user has " + MAX_PENDING_PER_USER + " uploads waiting");
        }
        CompletableFuture<T> result = backlog.lastTask().handleAsync((value, error) -> task.get(), workers);
        backlogByUser.put(user, new Backlog(result, backlog.taskCount() + 1));
        return result.whenComplete((value, error) -> finishTask(user));
    }

    private synchronized void finishTask(String user) {
        backlogByUser.computeIfPresent(
                user,
                (key, backlog) ->
                        backlog.taskCount() == 1 ? null : new Backlog(backlog.lastTask(), backlog.taskCount() - 1));
    }
}
