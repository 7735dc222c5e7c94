package io.interlock.core.state.supervision;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.interlock.core.api.Movement;
import io.interlock.core.model.Action;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeListTest {
    @Test
    void leavesTheExtendedListUnchanged() {
        List<Long> timesMs = List.of();
        for (long count = 0; count < 100; count++) {
            List<Long> expected = LongStream.rangeClosed(0, count).boxed().toList();
            List<Long> extended = TimeList.appendTime(timesMs, count);

            assertThat(TimeList.appendTime(timesMs, -1)).endsWith(-1L);
            assertThat(timesMs).isEqualTo(expected.subList(0, (int) count));
            assertThat(extended).isEqualTo(expected).hasSameHashCodeAs(expected);
            assertThat(TimeList.appendTime(List.copyOf(timesMs), count)).isEqualTo(expected);
            timesMs = extended;
        }
    }

    @Test
    void copiesNoEarlierChunkForAnOmittedMovement() {
        List<Long> timesMs = TimeList.appendTime(LongStream.range(0, 98).boxed().toList(), 98);
        Movement movement = new Movement(
                "Q0",
                "A",
                Action.OPEN,
                Movement.Cause.UNCOMMANDED,
                null,
                null,
                1,
                99,
                99,
                99,
                false,
                timesMs,
                null,
                null);
        PointHistory history = new PointHistory("Q0", null, null, movement, 0, 0, 100, null, null);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(history.listUnarchivedWallTimesMs()).hasSize(100);
        int callCount = 1_000;

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int count = 0; count < callCount; count++) {
            timesMs = history.listUnarchivedWallTimesMs();
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        // A whole copy needs at least four bytes for each element.
        assertThat(allocatedBytes / callCount).isLessThan(2L * timesMs.size());
    }
}
