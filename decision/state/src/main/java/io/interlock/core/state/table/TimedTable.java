package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.pcollections.OrderedPMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/** Values by id in insertion order, each with at most one timer, which is found without a scan. A copy costs O(1). */
public final class TimedTable<T> {
    public static final long NEVER = Long.MAX_VALUE;

    private final Function<T, String> idFunction;
    private final ToLongFunction<T> dueTimeFunction;
    private OrderedPMap<String, T> values = OrderedPMap.empty();
    private PSortedSet<Timer> timers = TreePSet.empty();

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
        copy.values = values;
        copy.timers = timers;
        return copy;
    }

    public int size() {
        return values.size();
    }

    public @Nullable T findValue(String id) {
        return values.get(id);
    }

    /** Returns a copy, which stays valid while the table changes. */
    public List<T> getValues() {
        return List.copyOf(values.values());
    }

    /** Returns the replaced value, or null. */
    public @Nullable T putValue(T value) {
        String id = idFunction.apply(value);
        T previous = values.get(id);
        values = values.plus(id, value);
        cancelTimer(id, previous);
        long dueMs = dueTimeFunction.applyAsLong(value);
        if (dueMs != NEVER) {
            timers = timers.plus(new Timer(dueMs, id));
        }
        return previous;
    }

    /** Returns the removed value, or null. */
    public @Nullable T removeValue(String id) {
        T previous = values.get(id);
        values = values.minus(id);
        cancelTimer(id, previous);
        return previous;
    }

    public boolean isTimerDue(long logTimeMs) {
        return !timers.isEmpty() && timers.first().dueMs() <= logTimeMs;
    }

    /** Passes each due value to {@code handler}, which must remove it or replace it with one that is due later. */
    public void fireTimers(long logTimeMs, Consumer<T> handler) {
        while (isTimerDue(logTimeMs)) {
            String id = timers.first().id();
            timers = timers.minusFirst();
            handler.accept(requireNonNull(values.get(id)));
        }
    }

    private void cancelTimer(String id, @Nullable T value) {
        if (value != null) {
            timers = timers.minus(new Timer(dueTimeFunction.applyAsLong(value), id));
        }
    }
}
