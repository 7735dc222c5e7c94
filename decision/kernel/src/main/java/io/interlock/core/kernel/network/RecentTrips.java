package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * The breakers that have tripped since the dispatch of a disconnector that is still within its operating window. Each may
 * reclose. It has at most one entry for each breaker.
 */
public final class RecentTrips {
    private final Int2LongMap versionsByBreaker = new Int2LongOpenHashMap();
    private final IntConsumer listener;
    private final LongSupplier oldestDispatchVersion;

    /** The log entry {@code version} reported the latest trip of the switch with index {@code breaker}. */
    public record Trip(int breaker, long version) {}

    /** {@code listener} gets each breaker whose trip is added. */
    RecentTrips(IntConsumer listener, LongSupplier oldestDispatchVersion) {
        this.listener = listener;
        this.oldestDispatchVersion = oldestDispatchVersion;
    }

    /** Ignores {@code trip} unless the state already has a permit that it concerns. */
    public void addTrip(Trip trip) {
        if (!versionsByBreaker.isEmpty() || trip.version() > oldestDispatchVersion.getAsLong()) {
            versionsByBreaker.put(trip.breaker(), trip.version());
            listener.accept(trip.breaker());
        }
    }

    /** Lists the trips, ordered by breaker. */
    public List<Trip> listTrips() {
        return getBreakers()
                .intStream()
                .sorted()
                .mapToObj(breaker -> new Trip(breaker, versionsByBreaker.get(breaker)))
                .toList();
    }

    public IntSet getBreakers() {
        return IntSets.unmodifiable(versionsByBreaker.keySet());
    }

    boolean isEmpty() {
        return versionsByBreaker.isEmpty();
    }

    boolean hasTripAfter(int key, long version) {
        return versionsByBreaker.getOrDefault(key, Long.MIN_VALUE) > version;
    }

    void copyTrips(RecentTrips original) {
        versionsByBreaker.putAll(original.versionsByBreaker);
    }

    /** Removes the trips that no longer concern any permit. */
    void removeOutdatedTrips() {
        if (!isEmpty()) {
            long dispatchVersion = oldestDispatchVersion.getAsLong();
            versionsByBreaker.values().removeIf(version -> version <= dispatchVersion);
        }
    }
}
