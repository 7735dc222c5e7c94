package io.interlock.gateway.proxy;

import io.interlock.iec104.asdu.Cause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the values in the gateway's polls that one SCADA connection has not been sent. Some stations restart the timer
 * of a cyclic report whenever they send the value, so polls can suppress those reports entirely.
 *
 * <p>A reply can overtake an event, or come from a cache. A value is therefore relayed only if it has changed between two
 * replies, and is still unsent at the next one. A status that one event has shown and a later one has replaced waits
 * until a cache would have caught up.
 */
final class UnsentValues {
    private static final int MAX_OBJECTS = 100_000;
    private static final long NO_VALUE = -1;
    private static final int MAX_RECENT_EVENTS = 16;

    private final Long2ObjectMap<Entry> entriesByKey = new Long2ObjectOpenHashMap<>();

    private final long maxCacheAgeNs;

    UnsentValues(long maxCacheAgeNs) {
        this.maxCacheAgeNs = maxCacheAgeNs;
    }

    private final class Entry {
        long sentValue = NO_VALUE;
        long replyValue = NO_VALUE;
        boolean isPending;

        long latestEventValue = NO_VALUE;

        /**
         * Each earlier event value, with the time of the event that replaced it. After an inherited event,
         * {@link #NO_VALUE} stands for all earlier ones.
         */
        List<RecentEvent> recentEvents = List.of();

        /** A cache returns a value until its lag has passed since the replacement, however old that value was. */
        void recordEvent(long value, boolean isInherited, long nowNs) {
            if (latestEventValue != NO_VALUE) {
                addRecentEvent(latestEventValue, nowNs);
            }
            if (isInherited) {
                addRecentEvent(NO_VALUE, nowNs);
            }
            latestEventValue = value;
        }

        void addRecentEvent(long value, long nowNs) {
            recentEvents = Stream.concat(
                            Stream.of(new RecentEvent(value, nowNs)),
                            recentEvents.stream().filter(event -> event.value() != value))
                    .limit(MAX_RECENT_EVENTS)
                    .toList();
        }

        boolean mayBeCached(long value, long nowNs) {
            return recentEvents.stream()
                    .anyMatch(event ->
                            (event.value() == NO_VALUE || (event.value() == value && value != latestEventValue))
                                    && nowNs - event.timeNs() < maxCacheAgeNs);
        }
    }

    private record RecentEvent(long value, long timeNs) {}

    void recordSent(EventBuffer.Entry sent, long nowNs) {
        RawAsdu asdu = sent.asdu();
        ProcessValues values = new ProcessValues(asdu);
        boolean isEvent = Cause.isEvent(asdu.getCause()) && asdu.getCause() != Cause.CYCLIC;
        for (int index = 0; index < values.getCount(); index++) {
            Entry entry = getEntry(asdu, values.readAddress(index));
            entry.sentValue = values.readValue(index);
            // An inherited event may be older than one that the other gateway has relayed, so the polls must confirm
            // it.
            entry.replyValue = isEvent && !sent.isInherited() ? entry.replyValue : entry.sentValue;
            entry.isPending = false;
            if (isEvent && !values.isMeasurement()) {
                entry.recordEvent(entry.sentValue, sent.isInherited(), nowNs);
            }
        }
    }

    /** Returns the objects of {@code reply} that the SCADA must get, as cyclic or background data. */
    List<RawAsdu> selectUnsent(RawAsdu reply, long nowNs) {
        ProcessValues values = new ProcessValues(reply);
        IntList indices = new IntArrayList();
        for (int index = 0; index < values.getCount(); index++) {
            Entry entry = getEntry(reply, values.readAddress(index));
            long value = values.readValue(index);
            if (value != entry.sentValue && entry.isPending && !entry.mayBeCached(value, nowNs)) {
                indices.add(index);
            }
            entry.isPending = value != entry.sentValue
                    && (entry.isPending
                            || (entry.replyValue == NO_VALUE ? values.isMeasurement() : value != entry.replyValue));
            entry.replyValue = value;
        }
        return values.createUnsolicitedAsdus(indices);
    }

    private Entry getEntry(RawAsdu asdu, int address) {
        long key = ((long) asdu.getCommonAddress() << Integer.SIZE) | address;
        Entry entry = entriesByKey.get(key);
        if (entry == null) {
            entry = new Entry();
            if (entriesByKey.size() < MAX_OBJECTS) {
                entriesByKey.put(key, entry);
            }
        }
        return entry;
    }
}
