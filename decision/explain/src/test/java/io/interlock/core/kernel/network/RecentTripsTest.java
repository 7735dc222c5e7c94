package io.interlock.core.kernel.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.network.RecentTrips.Trip;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentTripsTest {
    private final List<Integer> changedBreakers = new ArrayList<>();
    private long oldestDispatchVersion = 10;
    private final RecentTrips trips = new RecentTrips(changedBreakers::add, () -> oldestDispatchVersion);

    @Test
    void ignoresATripThatTheCheckOfEveryDispatchHasSeen() {
        trips.addTrip(new Trip(3, 10));

        assertThat(trips.isEmpty()).isTrue();
        assertThat(changedBreakers).isEmpty();
    }

    @Test
    void storesAndReportsTheLatestTripOfEachBreaker() {
        List.of(new Trip(7, 11), new Trip(3, 12), new Trip(7, 13)).forEach(trips::addTrip);

        assertThat(trips.isEmpty()).isFalse();
        assertThat(trips.listTrips()).containsExactly(new Trip(3, 12), new Trip(7, 13));
        assertThat(changedBreakers).containsExactly(7, 3, 7);
    }

    @Test
    void countsATripOnlyForEarlierChecks() {
        trips.addTrip(new Trip(3, 12));

        assertThat(trips.hasTripAfter(3, 11)).isTrue();
        assertThat(trips.hasTripAfter(3, 12)).isFalse();
        assertThat(trips.hasTripAfter(4, 11)).isFalse();
    }

    @Test
    void removesOnlyTheTripsUpToTheOldestRemainingDispatch() {
        List.of(new Trip(1, 11), new Trip(2, 12), new Trip(3, 13)).forEach(trips::addTrip);
        oldestDispatchVersion = 12;

        trips.removeOutdatedTrips();

        assertThat(trips.listTrips()).containsExactly(new Trip(3, 13));
    }

    @Test
    void copiesItsTrips() {
        trips.addTrip(new Trip(3, 12));
        RecentTrips copy = new RecentTrips(breaker -> {}, () -> oldestDispatchVersion);

        copy.copyTrips(trips);

        assertThat(copy.listTrips()).containsExactly(new Trip(3, 12));
    }
}
