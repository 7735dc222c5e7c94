package io.interlock.replica.reads;

import io.interlock.replica.QueryClass;
import io.interlock.replica.admission.FairQueue;
import io.interlock.replica.admission.RequestPriority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Assigns the workers of one {@link QueryClass} to users, round-robin. Used on the thread of the committed state. */
final class QueryScheduler {
    private final QueryClass queryClass;
    private final FairQueue<Query> queue = new FairQueue<>(Integer.MAX_VALUE);
    private final List<String> runningUsers = new ArrayList<>();

    private record Query(String user, Consumer<Runnable> starter) {}

    QueryScheduler(QueryClass queryClass) {
        this.queryClass = queryClass;
    }

    /** Calls {@code starter} with the callback that frees its worker. The caller bounds the pending queries. */
    void submitQuery(String user, Consumer<Runnable> starter) {
        queue.add(user, RequestPriority.NORMAL, new Query(user, starter));
        startNextQuery();
    }

    private void startNextQuery() {
        if (runningUsers.size() == queryClass.getWorkerCount()) {
            return;
        }
        Query query = queue.poll(user -> Collections.frequency(runningUsers, user) < queryClass.getMaxRunningPerUser());
        if (query != null) {
            runningUsers.add(query.user());
            query.starter().accept(() -> {
                runningUsers.remove(query.user());
                startNextQuery();
            });
        }
    }
}
