package io.interlock.core.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimedTableTest {
    private record Value(String id, long dueMs) {}

    private final TimedTable<Value> table = new TimedTable<>(Value::id, Value::dueMs);

    /** Snapshots store this order. */
    @Test
    void listsValuesByTheirFirstInsertionAlsoInACopy() {
        List.of("c", "a", "d", "b").forEach(id -> table.putValue(new Value(id, 5)));
        TimedTable<Value> copy = table.copy();
        copy.putValue(new Value("c", 1));
        copy.removeValue("a");
        copy.putValue(new Value("a", 5));

        assertThat(copy.getValues()).map(Value::id).containsExactly("c", "d", "b", "a");
        assertThat(table.getValues()).map(Value::id).containsExactly("c", "a", "d", "b");
        assertThat(table.isTimerDue(4)).isFalse();
    }

    @Test
    void firesTheCurrentTimerOfEachValueByTimeAndId() {
        List.of(new Value("b", 2), new Value("a", 9), new Value("c", 1), new Value("d", 1), new Value("e", 3))
                .forEach(table::putValue);
        List.of(new Value("a", 2), new Value("b", 2), new Value("d", TimedTable.NEVER))
                .forEach(table::putValue);
        List<String> firedIds = new ArrayList<>();

        table.fireTimers(2, value -> firedIds.add(table.removeValue(value.id()).id()));

        assertThat(firedIds).containsExactly("c", "a", "b");
        assertThat(table.getValues()).map(Value::id).containsExactly("d", "e");
    }
}
