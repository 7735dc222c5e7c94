package io.interlock.core.kernel.network;

import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.kernel.storage.PagedLongArray;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * The breakers that have tripped since the oldest dispatch of a disconnector that is still outstanding. Each may reclose.
 * It has at most one entry for each breaker.
 */
public final class RecentTrips {
    /** The indices in {@link NetworkPages#tripBounds}. */
    private static final int LATEST_TRIP = 0;

    private static final int OLDEST_DISPATCHED = 1;
    private static final int OLDEST_OVERDUE = 2;

    private final NetworkPages pages;
    private final IntConsumer listener;

    /** The log entry {@code version} reported the latest trip of the switch with index {@code breaker}. */
    public record Trip(int breaker, long version) {}

    /** {@code listener} gets each breaker whose trip is added. */
    RecentTrips(NetworkPages pages, IntConsumer listener) {
        this.pages = pages;
        this.listener = listener;
    }

    static PagedLongArray createInitialBounds() {
        return PagedLongArray.copyOf(new long[] {Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE});
    }

    /** Ignores {@code trip} unless the state already has a permit that it concerns. */
    public void addTrip(Trip trip) {
        if (storeTrip(trip)) {
            listener.accept(trip.breaker());
        }
    }

    /** Has the effect of removing all trips and adding {@code trips}, but reports only the breakers that this changes. */
    public void replaceTrips(List<Trip> trips) {
        Set<Trip> previous = new LinkedHashSet<>(listTrips());
        removeTripsUpTo(Long.MAX_VALUE);
        for (Trip trip : trips) {
            if (storeTrip(trip) && !previous.remove(trip)) {
                listener.accept(trip.breaker());
            }
        }
        previous.forEach(trip -> listener.accept(trip.breaker()));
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

    /** Returns {@link Long#MIN_VALUE} if there is no trip. */
    public long getLatestTripVersion() {
        return pages.tripBounds().get(LATEST_TRIP);
    }

    /** Returns the oldest check version of a disconnector's command in {@code phase}, or {@link Long#MAX_VALUE}. */
    public long getOldestDispatchVersion(Phase phase) {
        return pages.tripBounds().get(getBoundIndex(phase));
    }

    /** Returns the disconnectors with a command in {@code phase}, which must not be ISSUED, in ascending order. */
    public IntList getDisconnectors(Phase phase) {
        return getDisconnectorSet(phase).listElements();
    }

    /** Removes the trips that the log entries up to {@code version} have reported. */
    public void removeTripsUpTo(long version) {
        getBreakers().forEach(breaker -> {
            if (pages.tripVersions().get(breaker) <= version) {
                pages.trippedBreakers().set(breaker, false);
                pages.tripVersions().set(breaker, 0);
            }
        });
        if (isEmpty()) {
            pages.tripBounds().set(LATEST_TRIP, Long.MIN_VALUE);
        }
    }

    private boolean storeTrip(Trip trip) {
        if (trip.version() <= getOldestDispatchVersion()) {
            return false;
        }
        pages.trippedBreakers().set(trip.breaker(), true);
        pages.tripVersions().set(trip.breaker(), trip.version());
        pages.tripBounds().set(LATEST_TRIP, Math.max(getLatestTripVersion(), trip.version()));
        return true;
    }

    boolean isEmpty() {
        return pages.trippedBreakers().isEmpty();
    }

    public boolean hasTripAfter(int key, long version) {
        return pages.trippedBreakers().contains(key) && pages.tripVersions().get(key) > version;
    }

    /** Follows the replacement of the commands {@code previous} of {@code disconnector}, and removes the trips that concern no permit. */
    void updateDisconnector(int disconnector, List<OutstandingCommand> previous) {
        long previousOldestVersion = getOldestDispatchVersion();
        for (Phase phase : List.of(Phase.DISPATCHED, Phase.OVERDUE)) {
            List<OutstandingCommand> current = pages.outstandingByDevice().get(disconnector);
            getDisconnectorSet(phase).set(disconnector, current.stream().anyMatch(permit -> permit.phase() == phase));
            long version = findOldestVersion(current, phase);
            long bound = getOldestDispatchVersion(phase);
            if (version > bound && findOldestVersion(previous, phase) == bound) {
                bound = getDisconnectors(phase)
                        .intStream()
                        .mapToLong(device ->
                                findOldestVersion(pages.outstandingByDevice().get(device), phase))
                        .min()
                        .orElse(Long.MAX_VALUE);
            }
            pages.tripBounds().set(getBoundIndex(phase), Math.min(bound, version));
        }
        if (getOldestDispatchVersion() > previousOldestVersion) {
            removeTripsUpTo(getOldestDispatchVersion());
        }
    }

    private long getOldestDispatchVersion() {
        return Math.min(getOldestDispatchVersion(Phase.DISPATCHED), getOldestDispatchVersion(Phase.OVERDUE));
    }

    private PagedIntSet getDisconnectorSet(Phase phase) {
        return phase == Phase.OVERDUE ? pages.overdueDisconnectors() : pages.movingDisconnectors();
    }

    private static int getBoundIndex(Phase phase) {
        return phase == Phase.OVERDUE ? OLDEST_OVERDUE : OLDEST_DISPATCHED;
    }

    private static long findOldestVersion(List<OutstandingCommand> commands, Phase phase) {
        long version = Long.MAX_VALUE;
        for (OutstandingCommand permit : commands) {
            version = permit.phase() == phase ? Math.min(version, permit.checkVersion()) : version;
        }
        return version;
    }
}
