package io.interlock.core.planning.supply;

import static io.interlock.core.model.Position.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Risk;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.api.schedule.SupplyPlan.UnsuppliedLoads;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.Risks;
import io.interlock.core.planning.ScheduleChecker;
import io.interlock.core.planning.testing.OrderRunner;
import io.interlock.core.planning.testing.RestorationTrial;
import io.interlock.core.planning.testing.SimulatedGrid;
import io.interlock.core.testing.KnownBugs;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.GridLoading;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each plan's orders run in a random interleaving, with the simulator's flows, and no step may be refused. */
class SupplyRatingsTest {
    private static final SupplyRequest REQUEST = new SupplyRequest(null, null);

    @Test
    void closesTheParallelLineBeforeALoadThatNeedsBoth() {
        SimulatedGrid grid = createGrid(60);
        tripAndRelease(grid, "A1", "A2", "B1", "B2");
        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), REQUEST);
        OrderRunner.runOrders(grid, plan, 1);
        assertThat(grid.listLiveLoads()).containsOnly("D1", "D2");
        assertThat(plan.orders().getLast().restoredLoads()).containsExactly("D2");
        assertThat(plan.risks()).singleElement().satisfies(risk -> {
            assertThat(risk.kind()).isEqualTo(Risk.Kind.OVERLOAD_AFTER_TRIP);
            assertThat(risk.loadingPercent()).isCloseTo(120, within(1.5));
        });
    }

    @Test
    void leavesOffTheLaterPriorityThatALineCannotCarry() {
        SimulatedGrid grid = createGrid(60);
        grid.tripBreakers("A1", "B1");
        tripAndRelease(grid, "A2");
        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), REQUEST);
        OrderRunner.runOrders(grid, plan, 1);
        assertThat(grid.listLiveLoads()).containsOnly("D1");
        assertThat(plan.unsupplied())
                .extracting(UnsuppliedLoads::cause, UnsuppliedLoads::element, UnsuppliedLoads::loads)
                .containsExactly(tuple(Cause.BRANCH_OVERLOAD, "L2", List.of("D2")));
    }

    @Test
    void keepsAMarginThatTheRuleDoesNotNeed() {
        SimulatedGrid grid = createGrid(97);
        grid.tripBreakers("A1", "B1");
        tripAndRelease(grid, "A2");
        assertThat(SupplyPlanner.createPlan(grid.getState(), REQUEST).unsupplied())
                .extracting(UnsuppliedLoads::message)
                .containsExactly("These loads would take line L2 above 95% of its rating.");
    }

    @Test
    void checksTheLoadingOfSchedulesAndOutagesAfterTheirEarlierSteps() {
        SimulatedGrid grid = createGrid(60);
        grid.reportPower();
        ScheduleStep openLine = new ScheduleStep("A1", Action.OPEN, false, null);
        ScheduleStep shedLoad = new ScheduleStep("F2", Action.OPEN, false, null);
        assertThat(checkSteps(grid, openLine).steps().getFirst().reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.BRANCH_OVERLOAD);
        assertThat(checkSteps(grid, shedLoad, openLine).steps().getLast().reasons())
                .isEmpty();
        Plan plan = grid.createPlan(PlanRequest.Goal.ISOLATE_AND_EARTH, PlanRequest.Equipment.LINE, "L1");
        assertThat(plan.overrides())
                .flatExtracting(Plan.RequiredOverride::reasons)
                .extracting(Reason::code)
                .containsExactly(ReasonCode.BRANCH_OVERLOAD);
        grid.executePlan(plan);
    }

    @Test
    void namesTheOverloadAfterAFurtherTripInAPreviewAndASchedule() {
        SimulatedGrid grid = createGrid(60);
        grid.tripBreakers("F2");
        grid.reportPower();
        List<Risk> risks = Risks.previewCommand(
                        grid.getState(), new WhatIfRequest("F2", Action.CLOSE, false, null, false))
                .risks();
        assertThat(risks).singleElement().satisfies(risk -> {
            assertThat(List.of(risk.trippedBranch(), risk.overloadedBranch())).containsOnly("L1", "L2");
            assertThat(risk.message()).contains("120% of its rating");
        });
        assertThat(checkSteps(grid, new ScheduleStep("F2", Action.CLOSE, false, null))
                        .risks())
                .isEqualTo(risks);
    }

    /** In seed 2, an island outside the blackout has lines far above their ratings. */
    @ParameterizedTest
    @ValueSource(longs = {2, 5})
    void restoresAGeneratedBlackoutWithinAllLimits(long seed) {
        ModelDefinition model = GridLoading.addToModel(GridGenerator.generate(40, 1));
        RestorationTrial trial = new RestorationTrial(model, seed, false);
        SupplyPlan plan = trial.createPlan();
        trial.getGrid().checkSourceLimits(REQUEST);
        assertThat(trial.executePlans(plan).missedByFirstPlanCount()).isZero();
        assertThat(plan.orders())
                .flatExtracting(SupplyPlan.PlannedOrder::overrides)
                .isEmpty();
    }

    @Test
    void leavesLoadsOfAGeneratedBlackoutOffAtLowerShares() {
        SimulatedGrid grid =
                new RestorationTrial(GridLoading.addToModel(GridGenerator.generate(40, 1)), 4, false).getGrid();
        SupplyRequest request = new SupplyRequest(null, null, 2.0, 40.0);
        grid.reportPower();
        grid.checkSourceLimits(request);
        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), request);
        OrderRunner.runOrders(grid, plan, 1);
        Set<String> liveLoads = grid.listLiveLoads();
        assertThat(plan.restoredLoadCount()).isGreaterThan(100);
        assertThat(plan.unsupplied()).extracting(UnsuppliedLoads::cause).contains(Cause.ISLAND_CAPACITY);
        assertThat(grid.getDefinition().loads())
                .filteredOn(load -> !load.shunt() && load.priority() == 1 && load.activePowerMw() < 10)
                .allMatch(load -> liveLoads.contains(load.id()));
    }

    @Test
    void runsThePlanOfAStormWithUnknownSwitches() {
        RestorationTrial trial = new RestorationTrial(GridLoading.addToModel(GridGenerator.generate(40, 1)), 31);
        SupplyPlan plan = trial.createPlan();
        KnownBugs.expectFailure("planned-step-overloads", () -> OrderRunner.runOrders(trial.getGrid(), plan, 31));
    }

    /** Two lines of 100 MW each lead from A to B. There, D1 has 60 MW or, if D2 has more than that, nothing. */
    private static SimulatedGrid createGrid(double secondLoadMw) {
        return new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "a", 2_000)
                .addBreaker("A1", "a", "a1", CLOSED)
                .addBreaker("A2", "a", "a2", CLOSED)
                .selectStation("B")
                .addDisconnector("B9", "b1", "bay", CLOSED)
                .addBreaker("B1", "bay", "b", CLOSED)
                .addBreaker("B2", "b2", "b", CLOSED)
                .addBreaker("F2", "b", "d2", CLOSED)
                .addLoad("D2", "d2", secondLoadMw, 2)
                .addBreaker("F1", "b", "d1", CLOSED)
                .addLoad("D1", "d1", secondLoadMw > 60 ? 0 : 60, 1)
                .selectStation("A")
                .addDisconnector("A9", "a1", "end", CLOSED)
                .addRatedLine("L1", "end", "b1", 10, 100)
                .addRatedLine("L2", "a2", "b2", 10, 100)
                .buildDefinition());
    }

    private static void tripAndRelease(SimulatedGrid grid, String... breakers) {
        grid.tripBreakers(breakers);
        grid.releaseSwitches(List.of(breakers));
        grid.reportPower();
    }

    private static ScheduleReport checkSteps(SimulatedGrid grid, ScheduleStep... steps) {
        return ScheduleChecker.checkSchedule(grid.getState(), new Schedule(List.of(steps)));
    }
}
