package io.interlock.replica.admission;

import static io.interlock.replica.admission.RequestPriority.IMMEDIATE;
import static io.interlock.replica.admission.RequestPriority.NORMAL;
import static io.interlock.replica.admission.RequestPriority.OPENING;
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
        queue.add("alice", NORMAL, "a1");
        queue.add("alice", NORMAL, "a2");
        queue.add("alice", OPENING, "urgent");
        queue.add("bob", NORMAL, "b1");

        assertThat(Stream.generate(queue::poll).takeWhile(Objects::nonNull))
                .containsExactly("urgent", "b1", "a1", "a2");
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void urgentItemsPassTheBacklogOfOtherUsersInOrderOfPriority() {
        FairQueue<String> queue = new FairQueue<>(1_000);
        for (int index = 0; index < 400; index++) {
            queue.add("user" + index % 40, NORMAL, "normal");
        }
        IntStream.range(0, 60).forEach(index -> queue.poll());
        queue.add("user18", OPENING, "opening");
        queue.add("user19", IMMEDIATE, "dispatch");

        assertThat(Stream.generate(queue::poll).limit(3)).containsExactly("dispatch", "opening", "normal");
    }

    @Test
    void backlogOfUrgentItemsTakesNoTurnInAdvance() {
        FairQueue<String> queue = new FairQueue<>(1_000);
        IntStream.range(0, 2 * FairQueue.MAX_ADVANCING_ITEMS).forEach(index -> queue.add("alice", IMMEDIATE, "burst"));
        queue.poll();
        queue.add("bob", NORMAL, "normal");

        assertThat(queue.poll()).isEqualTo("normal");
    }

    @Test
    void floodOfUrgentItemsGetsOnlyTheShareOfItsUser() {
        FairQueue<String> queue = new FairQueue<>(1_000);
        IntStream.range(0, 200).forEach(index -> queue.add("bob", NORMAL, "normal"));
        int floodCount = 0;
        // The flooder never has the backlog that would end its turns in advance.
        for (int turn = 0; turn < 200; turn++) {
            if (queue.countItems("alice") == 0) {
                queue.add("alice", IMMEDIATE, "flood");
            }
            floodCount += "flood".equals(queue.poll()) ? 1 : 0;
        }

        assertThat(floodCount).isEqualTo(100 + FairQueue.ADVANCE_TURNS);
    }

    @Test
    void fullQueueEvictsFromTheLongestUserAndUrgentItemsLast() {
        FairQueue<String> queue = new FairQueue<>(3);
        queue.add("alice", NORMAL, "normal");
        queue.add("alice", OPENING, "urgent1");
        queue.add("alice", OPENING, "urgent2");

        assertThat(queue.add("bob", NORMAL, "b1")).isEqualTo("normal");
        assertThat(queue.add("carol", NORMAL, "c1")).isEqualTo("urgent2");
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
        TimeBudget budget = new TimeBudget(4, MILLISECONDS.toNanos(10), 0);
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
