package io.interlock.core.state.table;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link TimedTable} that charges each value to the {@link Quota} of one user. */
public final class QuotaTable<T extends Record> {
    private final TimedTable<T> values;
    private final Quota quota;
    private final Function<T, String> userFunction;

    /** {@code values} and {@code quota} must match, such as when both are empty. */
    public QuotaTable(TimedTable<T> values, Quota quota, Function<T, String> userFunction) {
        this.values = values;
        this.quota = quota;
        this.userFunction = userFunction;
    }

    public QuotaTable<T> copy() {
        return new QuotaTable<>(values.copy(), quota.copy(), userFunction);
    }

    public void requireCapacity(String user) {
        quota.requireCapacity(user);
    }

    public @Nullable T findValue(String id) {
        return values.findValue(id);
    }

    public List<T> getValues() {
        return values.getValues();
    }

    public void putValue(T value) {
        quota.addElement(userFunction.apply(value), RecordSizes.estimateBytes(value));
        releaseValue(values.putValue(value));
    }

    public void removeValue(String id) {
        releaseValue(values.removeValue(id));
    }

    public boolean isTimerDue(long logTimeMs) {
        return values.isTimerDue(logTimeMs);
    }

    public void fireTimers(long logTimeMs, Consumer<T> handler) {
        values.fireTimers(logTimeMs, handler);
    }

    private void releaseValue(@Nullable T value) {
        if (value != null) {
            quota.removeElement(userFunction.apply(value), RecordSizes.estimateBytes(value));
        }
    }
}
