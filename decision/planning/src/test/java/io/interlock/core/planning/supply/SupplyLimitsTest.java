package io.interlock.core.planning.supply;

import static io.interlock.core.model.Position.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Request;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.api.schedule.SupplyPlan.PlannedOrder;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.api.schedule.SupplyPlan.UnsuppliedLoads;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.testing.OrderRunner;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Priorities, capacities and unavailable sources. Each load Dn is behind its breaker Fn. */
class SupplyLimitsTest {
    private static final SupplyRequest WHOLE_CAPACITY = new SupplyRequest(null, null, 100.0, 100.0);

    @Test
    void picksUpAllLoadsAtOnceIfNoLimitApplies() {
        SimulatedGrid grid = createBlackout(createStation(1_000, 10, 20, 30), "G0");
        SupplyPlan plan = executePlan(grid, new SupplyRequest(null, null));
        assertThat(listSteps(plan)).containsExactly("CLOSE G0");
        assertThat(plan.restoredPowerMw()).isEqualTo(60);
    }

    @Test
    void splitsAPickUpAboveTheStepLimit() {
        SimulatedGrid grid = createBlackout(createStation(300, 30, 30, 31), "G0");
        SupplyPlan plan = executePlan(grid, new SupplyRequest(null, null));
        assertThat(listSteps(plan)).containsExactly("OPEN F1", "OPEN F2", "CLOSE G0", "CLOSE F1");
        assertThat(plan.unsupplied()).singleElement().satisfies(group -> {
            assertThat(group)
                    .extracting(
                            UnsuppliedLoads::cause,
                            UnsuppliedLoads::element,
                            UnsuppliedLoads::loads,
                            UnsuppliedLoads::powerMw)
                    .containsExactly(Cause.STEP_LIMIT, "G", List.of("D2"), 31.0);
            assertThat(group.message()).contains("300.0 MW", "10%");
        });
    }

    @Test
    void countsTheLoadsThatAreAlreadySupplied() {
        SimulatedGrid grid = createBlackout(createStation(100, 60, 31, 30), "F1", "F2");
        SupplyPlan plan = executePlan(grid, new SupplyRequest(null, null, 100.0, null));
        assertThat(grid.listLiveLoads()).containsOnly("D0", "D2");
        assertThat(plan.unsupplied()).extracting(UnsuppliedLoads::cause).containsExactly(Cause.ISLAND_CAPACITY);
    }

    /** G0 alone could pick up D0 and the later D2 together, which would leave no capacity for D1. */
    @Test
    void givesScarceCapacityToTheEarlierPriority() {
        SimulatedGrid grid = createBlackout(createStation(100, 40, 40, 40), "G0", "F1");
        SupplyPlan plan = executePlan(grid, WHOLE_CAPACITY);
        assertThat(plan.orders().stream().flatMap(order -> order.restoredLoads().stream()))
                .containsExactly("D0", "D1");
        assertThat(plan.unsupplied()).flatExtracting(UnsuppliedLoads::loads).containsExactly("D2");
    }

    @Test
    void picksUpALoadAfterTheSynchronizationThatItNeeds() {
        SimulatedGrid grid = createBlackout(addSecondPlant(createStation(100, 60, 120)), "G0", "H0");
        SupplyPlan plan = executePlan(grid, WHOLE_CAPACITY);
        assertThat(grid.listLiveLoads()).containsOnly("D0", "D1");
        PlannedOrder last = plan.orders().getLast();
        assertThat(last.restoredLoads()).containsExactly("D1");
        assertThat(last.waitsFor())
                .map(number -> plan.orders().get(number - 1).purpose())
                .contains(Purpose.SYNCHRONIZE);
    }

    @Test
    void neitherConnectsNorCountsAnUnavailableSource() {
        SimulatedGrid grid = createBlackout(addSecondPlant(createStation(100, 60, 60)), "G0", "H0");
        markUnavailable(grid, "G");
        SupplyPlan plan = executePlan(grid, WHOLE_CAPACITY);
        assertThat(listSteps(plan)).containsExactly("OPEN F1", "CLOSE H0");

        SimulatedGrid connected = createBlackout(addSecondPlant(createStation(100, 60, 60)), "F1");
        markUnavailable(connected, "G");
        assertThat(executePlan(connected, WHOLE_CAPACITY).unsupplied())
                .extracting(UnsuppliedLoads::cause, UnsuppliedLoads::element)
                .containsExactly(tuple(Cause.ISLAND_CAPACITY, "H"));
    }

    @Test
    void namesTheUnavailableSourceOfAModelWithoutPowers() {
        SimulatedGrid grid = createBlackout(
                new TestNetworkBuilder()
                        .addSource("G", "g")
                        .addBreaker("G0", "g", "bus", CLOSED)
                        .addLoad("D", "bus"),
                "G0");
        markUnavailable(grid, "G");
        SupplyPlan plan = executePlan(grid, WHOLE_CAPACITY);
        assertThat(plan.orders()).isEmpty();
        assertThat(plan.unsupplied()).singleElement().satisfies(group -> {
            assertThat(group.cause()).isEqualTo(Cause.SOURCE_UNAVAILABLE);
            assertThat(group.message()).contains("alice", "source G", "turbine fault");
        });
    }

    @Test
    void skipsAnUnavailableTieToAnExternalNetworkThatHasAnother() {
        SimulatedGrid grid = createBlackout(
                new TestNetworkBuilder()
                        .addSource("G", "g", "neighbor")
                        .addSource("H", "h", "neighbor")
                        .addBreaker("G0", "g", "bus", CLOSED)
                        .addBreaker("H0", "h", "bus", CLOSED)
                        .addLoad("D", "bus"),
                "G0",
                "H0");
        markUnavailable(grid, "G");
        assertThat(listSteps(executePlan(grid, WHOLE_CAPACITY))).containsExactly("CLOSE H0");
    }

    /** No relay can synchronize H, so it can only supply D1 as an island of its own. */
    @Test
    void suppliesALoadFromAnotherIslandIfTheNearestIsFull() {
        SimulatedGrid grid = createBlackout(
                createStation(100, 60, 60)
                        .addSource("H", "h", 100)
                        .addLoad("E", "h", 1, 1)
                        .addBreaker("T", "h", "d1", Position.OPEN),
                "G0");
        assertThat(listSteps(executePlan(grid, WHOLE_CAPACITY))).containsExactly("OPEN F1", "CLOSE G0", "CLOSE T");
    }

    @Test
    void rejectsAShareOutsideItsRange() {
        assertThatThrownBy(() -> new SupplyRequest(null, null, 0.1, null))
                .hasMessage("maxStepPercent is 0.1, expected 1 to 100");
    }

    /** The load Dn has the priority n. */
    private static TestNetworkBuilder createStation(double capacityMw, double... loadsMw) {
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "g", capacityMw).addBreaker("G0", "g", "bus", CLOSED);
        for (int index = 0; index < loadsMw.length; index++) {
            builder.addBreaker("F" + index, "bus", "d" + index, CLOSED)
                    .addLoad("D" + index, "d" + index, loadsMw[index], index);
        }
        return builder;
    }

    private static TestNetworkBuilder addSecondPlant(TestNetworkBuilder builder) {
        return builder.selectStation("B")
                .addSource("H", "h", 100)
                .addSynchroCheckBreaker("H0", "h", "end", CLOSED)
                .addLine("L", "bus", "end");
    }

    private static SimulatedGrid createBlackout(TestNetworkBuilder builder, String... trippedBreakers) {
        SimulatedGrid grid = new SimulatedGrid(builder.buildDefinition());
        grid.tripBreakers(trippedBreakers);
        grid.releaseSwitches(List.of(trippedBreakers));
        return grid;
    }

    private static void markUnavailable(SimulatedGrid grid, String source) {
        grid.getInterlock().submitRequest("alice", new Request.MarkSource(null, source, true, "turbine fault"));
    }

    private static SupplyPlan executePlan(SimulatedGrid grid, SupplyRequest request) {
        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), request);
        OrderRunner.runOrders(grid, plan, 1);
        return plan;
    }

    private static List<String> listSteps(SupplyPlan plan) {
        return plan.orders().stream()
                .flatMap(order -> order.steps().stream())
                .map(step -> step.action() + " " + step.device())
                .toList();
    }
}
