package io.interlock.core.kernel.network;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The breakers that have tripped since the dispatch of a disconnector that is still within its operating window. Each may
 * reclose. It has at most one entry for each breaker.
 */
public final class RecentTrips {
    private final NetworkPages pages;
    private final IntConsumer listener;

    /** The log entry {@code version} reported the latest trip of the switch with index {@code breaker}. */
    public record Trip(int breaker, long version) {}

    /** {@code listener} gets each breaker whose trip is added. */
    RecentTrips(NetworkPages pages, IntConsumer listener) {
        this.pages = pages;
        this.listener = listener;
    }

    /** Ignores {@code trip} unless the state already has a permit that it concerns. */
    public void addTrip(Trip trip) {
        if (!isEmpty() || trip.version() > findOldestDispatch(trip.version() - 1)) {
            pages.trippedBreakers().set(trip.breaker(), true);
            pages.tripVersions().set(trip.breaker(), trip.version());
            listener.accept(trip.breaker());
        }
    }

    /** Lists the trips, ordered by breaker. */
    public List<Trip> listTrips() {
        return getBreakers()
                .intStream()
                .mapToObj(breaker -> new Trip(breaker, pages.tripVersions().get(breaker)))
                .toList();
    }

    /** Returns the breakers in ascending order. */
    public IntList getBreakers() {
        return pages.trippedBreakers().listElements();
    }

    boolean isEmpty() {
        return pages.trippedBreakers().isEmpty();
    }

    boolean hasTripAfter(int key, long version) {
        return pages.trippedBreakers().contains(key) && pages.tripVersions().get(key) > version;
    }

    static boolean isWithinWindow(OutstandingCommand permit) {
        return permit.phase() == OutstandingCommand.Phase.DISPATCHED;
    }

    /** Removes the trips that no longer concern any permit. */
    void removeOutdatedTrips() {
        if (isEmpty()) {
            return;
        }
        IntList breakers = getBreakers();
        long oldestTripVersion =
                breakers.intStream().mapToLong(pages.tripVersions()::get).min().orElseThrow();
        long dispatchVersion = findOldestDispatch(oldestTripVersion - 1);
        breakers.forEach(breaker -> {
            if (pages.tripVersions().get(breaker) <= dispatchVersion) {
                pages.trippedBreakers().set(breaker, false);
                pages.tripVersions().set(breaker, 0);
            }
        });
    }

    /**
     * Returns the oldest check version of a disconnector within its operating window, or {@link Long#MAX_VALUE}. The
     * search ends at the first one that is at most {@code sufficientVersion}.
     */
    private long findOldestDispatch(long sufficientVersion) {
        long oldestVersion = Long.MAX_VALUE;
        IntList devices = pages.movingDisconnectors().listElements();
        for (int index = 0; index < devices.size() && oldestVersion > sufficientVersion; index++) {
            for (OutstandingCommand permit : pages.outstandingByDevice().get(devices.getInt(index))) {
                if (isWithinWindow(permit)) {
                    oldestVersion = Math.min(oldestVersion, permit.checkVersion());
                }
            }
        }
        return oldestVersion;
    }
}
