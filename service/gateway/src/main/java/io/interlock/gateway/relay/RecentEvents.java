package io.interlock.gateway.relay;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The status values that an outstation's cache may still return although an event has replaced them. It covers one connection to the
 * outstation, and so outlasts those of the SCADA.
 */
public final class RecentEvents {
    private static final int MAX_OBJECTS = 100_000;
    private static final int MAX_REPLACED_VALUES = 16;

    private final Long2ObjectMap<History> historiesByKey = new Long2ObjectOpenHashMap<>();
    private final long maxCacheAgeNs;
    private long startNs;

    private record History(long latestValue, List<ReplacedValue> replacedValues) {}

    private record ReplacedValue(long value, long replacementNs) {}

    public RecentEvents(long maxCacheAgeNs) {
        this.maxCacheAgeNs = maxCacheAgeNs;
    }

    /** Call it when data transfer starts. Earlier connections may have received events that have replaced any value. */
    public void restart(long nowNs) {
        historiesByKey.clear();
        startNs = nowNs;
    }

    /** {@code key} identifies the information object. */
    public void recordEvent(long key, long value, long nowNs) {
        History previous = historiesByKey.get(key);
        if (previous != null) {
            List<ReplacedValue> replacedValues = Stream.concat(
                            Stream.of(new ReplacedValue(previous.latestValue(), nowNs)),
                            previous.replacedValues().stream()
                                    .filter(replaced -> replaced.value() != previous.latestValue()))
                    .limit(MAX_REPLACED_VALUES)
                    .toList();
            historiesByKey.put(key, new History(value, replacedValues));
        } else if (historiesByKey.size() < MAX_OBJECTS) {
            historiesByKey.put(key, new History(value, List.of()));
        }
    }

    /** A cache returns a value until its lag has passed since the replacement, however old that value was. */
    public boolean mayBeCached(long key, long value, long nowNs) {
        History history = historiesByKey.get(key);
        if (history != null && history.latestValue() == value) {
            return false;
        }
        return nowNs - startNs < maxCacheAgeNs
                || (history != null
                        && history.replacedValues().stream()
                                .anyMatch(replaced ->
                                        replaced.value() == value && nowNs - replaced.replacementNs() < maxCacheAgeNs));
    }
}
