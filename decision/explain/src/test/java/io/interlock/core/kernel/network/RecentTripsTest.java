package io.interlock.core.kernel.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.network.RecentTrips.Trip;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecentTripsTest {
    private final NetworkState state = new NetworkState(createModel());
    private final RecentTrips trips = state.getRecentTrips();
    private long changeCount;

    @BeforeEach
    void dispatchDisconnector() {
        dispatchClose("Q1", 10);
        changeCount = state.getChangeCount();
    }

    @Test
    void ignoresATripThatTheCheckOfEveryDispatchHasSeen() {
        trips.addTrip(new Trip(3, 10));

        assertThat(trips.isEmpty()).isTrue();
        assertThat(listChangedKeys()).isEmpty();
    }

    @Test
    void storesAndReportsTheLatestTripOfEachBreaker() {
        List.of(new Trip(7, 11), new Trip(3, 12), new Trip(7, 13)).forEach(trips::addTrip);

        assertThat(trips.isEmpty()).isFalse();
        assertThat(trips.listTrips()).containsExactly(new Trip(3, 12), new Trip(7, 13));
        assertThat(listChangedKeys()).containsExactly(7, 3, 7);
    }

    @Test
    void keepsTheTripsOfAnOverdueDisconnectorUntilItsCommandEnds() {
        trips.addTrip(new Trip(3, 12));
        OutstandingCommand permit =
                state.getOutstanding(state.listOutstandingDevices()[0]).getFirst();

        state.putOutstanding(new OutstandingCommand(
                permit.permitId(), permit.holder(), permit.command(), OutstandingCommand.Phase.OVERDUE, 10, 0));
        assertThat(trips.listTrips()).containsExactly(new Trip(3, 12));
        assertThat(trips.getOldestDispatchVersion(OutstandingCommand.Phase.OVERDUE))
                .isEqualTo(10);
        assertThat(trips.getOldestDispatchVersion(OutstandingCommand.Phase.DISPATCHED))
                .isEqualTo(Long.MAX_VALUE);

        state.removeOutstanding(permit.command().device(), permit.permitId());
        assertThat(trips.listTrips()).isEmpty();
        assertThat(trips.getLatestTripVersion()).isEqualTo(Long.MIN_VALUE);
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
        dispatchClose("Q2", 12);
        assertThat(trips.listTrips()).hasSize(3);

        state.removeOutstanding(state.getModel().getPoints().requireIndex("Q1"), "Q1");

        assertThat(trips.listTrips()).containsExactly(new Trip(3, 13));
    }

    @Test
    void copiesItsTrips() {
        trips.addTrip(new Trip(3, 12));

        RecentTrips copy = new NetworkState(state.publishNetwork()).getRecentTrips();

        assertThat(copy.listTrips()).containsExactly(new Trip(3, 12));
    }

    private void dispatchClose(String device, long checkVersion) {
        Command command = new Command(state.getModel().getPoints().requireIndex(device), Action.CLOSE, false);
        state.putOutstanding(
                new OutstandingCommand(device, "alice", command, OutstandingCommand.Phase.DISPATCHED, checkVersion, 0));
    }

    private List<Integer> listChangedKeys() {
        List<Integer> keys = new ArrayList<>();
        assertThat(state.replayChanges(changeCount, keys::add)).isTrue();
        return keys;
    }

    private static GridModel createModel() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        IntStream.range(0, 8).forEach(index -> builder.addBreaker("B" + index, "a", "b", Position.OPEN));
        builder.addDisconnector("Q1", "a", "b", Position.OPEN).addDisconnector("Q2", "a", "b", Position.OPEN);
        return GridModel.compile(builder.buildDefinition());
    }
}
