package io.interlock.replica.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void queueServesUsersInTurnAndUrgentItemsFirst() {
        FairQueue<String> queue = new FairQueue<>(10);
        queue.add("alice", false, "a1");
        queue.add("alice", false, "a2");
        queue.add("alice", true, "urgent");
        queue.add("bob", false, "b1");

        assertThat(Stream.generate(queue::poll).takeWhile(Objects::nonNull))
                .containsExactly("urgent", "b1", "a1", "a2");
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void fullQueueEvictsFromTheLongestUserAndUrgentItemsLast() {
        FairQueue<String> queue = new FairQueue<>(3);
        queue.add("alice", false, "normal");
        queue.add("alice", true, "urgent1");
        queue.add("alice", true, "urgent2");

        assertThat(queue.add("bob", false, "b1")).isEqualTo("normal");
        assertThat(queue.add("carol", false, "c1")).isEqualTo("urgent2");
    }

    @Test
    void limiterReservesCapacityForQuietUsersAndUrgentRequests() {
        AdmissionLimiter limiter = new AdmissionLimiter(100);

        assertThat(acquireAll(limiter, "alice", false)).isEqualTo(100);
        assertThat(acquireAll(limiter, "bob", false)).isEqualTo(100);
        assertThat(acquireAll(limiter, "carol", false)).isEqualTo(AdmissionLimiter.RESERVED_PER_USER);
        assertThat(acquireAll(limiter, "alice", true)).isEqualTo(100);
        limiter.release("carol");
        assertThat(acquireAll(limiter, "carol", false)).isOne();
    }

    @Test
    void timeBudgetLimitsAGreedyActivityToItsShare() {
        TimeBudget budget = new TimeBudget(4, 0);
        int usedMs = 0;
        for (long nowNs = 0; nowNs < SECONDS.toNanos(1); nowNs += MILLISECONDS.toNanos(1)) {
            if (!budget.isExhausted(nowNs)) {
                budget.chargeInterval(nowNs, nowNs + MILLISECONDS.toNanos(1));
                usedMs++;
            }
        }

        assertThat(usedMs).isBetween(245, 260);
    }

    private static long acquireAll(AdmissionLimiter limiter, String user, boolean isUrgent) {
        return IntStream.range(0, 1_000)
                .filter(index -> limiter.tryAcquire(user, isUrgent))
                .count();
    }
}
