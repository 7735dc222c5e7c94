package io.interlock.replica.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replica.QueryClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuerySchedulerTest {
    private final QueryScheduler scheduler = new QueryScheduler(QueryClass.STUDY);
    private final List<String> startedUsers = new ArrayList<>();
    private final List<Runnable> finishCallbacks = new ArrayList<>();

    @Test
    void keepsAWorkerFreeForASecondUser() {
        submitQueries("alice", "alice", "alice", "bob");

        assertThat(startedUsers).containsExactly("alice", "bob");
    }

    @Test
    void servesWaitingUsersRoundRobinAndLosesNoQuery() {
        submitQueries("alice", "bob", "alice", "alice", "bob", "bob", "carol");

        for (int index = 0; index < 7; index++) {
            assertThat(startedUsers).hasSize(Math.min(7, index + QueryClass.STUDY.getWorkerCount()));
            finishCallbacks.get(index).run();
        }

        assertThat(startedUsers).containsExactly("alice", "bob", "alice", "bob", "carol", "alice", "bob");
    }

    private void submitQueries(String... users) {
        for (String user : users) {
            scheduler.submitQuery(user, onFinish -> {
                startedUsers.add(user);
                finishCallbacks.add(onFinish);
            });
        }
    }
}
