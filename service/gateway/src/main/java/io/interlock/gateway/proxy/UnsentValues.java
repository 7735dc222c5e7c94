package io.interlock.gateway.proxy;

import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.RecentEvents;
import io.interlock.iec104.asdu.Cause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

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

    private final Long2ObjectMap<Entry> entriesByKey = new Long2ObjectOpenHashMap<>();

    private final RecentEvents recentEvents;

    UnsentValues(RecentEvents recentEvents) {
        this.recentEvents = recentEvents;
    }

    private static final class Entry {
        long sentValue = NO_VALUE;
        long replyValue = NO_VALUE;
        boolean isPending;
    }

    void recordSent(EventBuffer.Entry<RawAsdu> sent) {
        RawAsdu asdu = sent.frame();
        ProcessValues values = new ProcessValues(asdu);
        boolean isEvent = Cause.isEvent(asdu.getCause()) && asdu.getCause() != Cause.CYCLIC;
        for (int index = 0; index < values.getCount(); index++) {
            Entry entry = getEntry(values.readKey(index));
            entry.sentValue = values.readValue(index);
            // An inherited event may be older than one that the other gateway has relayed, so the polls must confirm
            // it.
            entry.replyValue = isEvent && !sent.isInherited() ? entry.replyValue : entry.sentValue;
            entry.isPending = false;
        }
    }

    /** Returns the objects of {@code reply} that the SCADA must get, as cyclic or background data. */
    List<RawAsdu> selectUnsent(RawAsdu reply, long nowNs) {
        ProcessValues values = new ProcessValues(reply);
        IntList indices = new IntArrayList();
        for (int index = 0; index < values.getCount(); index++) {
            Entry entry = getEntry(values.readKey(index));
            long value = values.readValue(index);
            if (value != entry.sentValue
                    && entry.isPending
                    && (values.isMeasurement() || !recentEvents.mayBeCached(values.readKey(index), value, nowNs))) {
                indices.add(index);
            }
            entry.isPending = value != entry.sentValue
                    && (entry.isPending
                            || (entry.replyValue == NO_VALUE ? values.isMeasurement() : value != entry.replyValue));
            entry.replyValue = value;
        }
        return values.createUnsolicitedAsdus(indices);
    }

    private Entry getEntry(long key) {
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
