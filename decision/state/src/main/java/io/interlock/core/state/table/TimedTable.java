package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/** Values by id in insertion order, each with at most one timer, which is found without a scan. A copy costs O(1). */
public final class TimedTable<T> {
    public static final long NEVER = Long.MAX_VALUE;

    private final Function<T, String> idFunction;
    private final ToLongFunction<T> dueTimeFunction;
    private PMap<String, Row<T>> rows = HashTreePMap.empty();
    private PSortedSet<Timer> timers = TreePSet.empty();

    private long insertionCount;

    private record Row<T>(T value, long insertionIndex, long dueMs) {}

    private record Timer(long dueMs, String id) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueMs == other.dueMs ? id.compareTo(other.id) : Long.compare(dueMs, other.dueMs);
        }
    }

    /** Creates an empty table. {@code dueTimeFunction} returns a log time, or {@link #NEVER}. */
    public TimedTable(Function<T, String> idFunction, ToLongFunction<T> dueTimeFunction) {
        this.idFunction = idFunction;
        this.dueTimeFunction = dueTimeFunction;
    }

    public TimedTable<T> copy() {
        TimedTable<T> copy = new TimedTable<>(idFunction, dueTimeFunction);
        copy.rows = rows;
        copy.insertionCount = insertionCount;
        copy.timers = timers;
        return copy;
    }

    public int size() {
        return rows.size();
    }

    public @Nullable T findValue(String id) {
        Row<T> row = rows.get(id);
        return row == null ? null : row.value();
    }

    /** Returns a copy, which stays valid while the table changes. */
    public List<T> getValues() {
        return rows.values().stream()
                .sorted(Comparator.comparingLong(Row::insertionIndex))
                .map(Row::value)
                .toList();
    }

    /** Returns the replaced value, or null. */
    public @Nullable T putValue(T value) {
        String id = idFunction.apply(value);
        Row<T> previous = rows.get(id);
        long dueMs = dueTimeFunction.applyAsLong(value);
        rows = rows.plus(id, new Row<>(value, previous == null ? insertionCount++ : previous.insertionIndex(), dueMs));
        moveTimer(id, previous == null ? NEVER : previous.dueMs(), dueMs);
        return previous == null ? null : previous.value();
    }

    /** Returns the removed value, or null. */
    public @Nullable T removeValue(String id) {
        Row<T> previous = rows.get(id);
        if (previous == null) {
            return null;
        }
        rows = rows.minus(id);
        moveTimer(id, previous.dueMs(), NEVER);
        return previous.value();
    }

    public boolean isTimerDue(long logTimeMs) {
        return !timers.isEmpty() && timers.first().dueMs() <= logTimeMs;
    }

    /** Returns whether {@code isConfirmed} holds for a value whose timer is due. */
    boolean isTimerDue(long logTimeMs, Predicate<T> isConfirmed) {
        if (!isTimerDue(logTimeMs)) {
            return false;
        }
        for (Timer timer : timers) {
            if (timer.dueMs() > logTimeMs || isConfirmed.test(requireNonNull(findValue(timer.id())))) {
                return timer.dueMs() <= logTimeMs;
            }
        }
        return false;
    }

    /** Passes each due value to {@code handler}, which must remove it or replace it with one that is due later. */
    public void fireTimers(long logTimeMs, Consumer<T> handler) {
        while (isTimerDue(logTimeMs)) {
            handler.accept(requireNonNull(findValue(timers.first().id())));
        }
    }

    private void moveTimer(String id, long previousDueMs, long dueMs) {
        if (dueMs != previousDueMs) {
            timers = previousDueMs == NEVER ? timers : timers.minus(new Timer(previousDueMs, id));
            timers = dueMs == NEVER ? timers : timers.plus(new Timer(dueMs, id));
        }
    }
}
