package io.interlock.core.planning.outage;

import static io.interlock.core.api.schedule.PlanRequest.Equipment.BUSBAR;
import static io.interlock.core.api.schedule.PlanRequest.Equipment.LINE;
import static io.interlock.core.api.schedule.PlanRequest.Equipment.TRANSFORMER;
import static io.interlock.core.api.schedule.PlanRequest.Goal.ISOLATE_AND_EARTH;
import static io.interlock.core.api.schedule.PlanRequest.Goal.RESTORE;
import static io.interlock.core.planning.testing.OutageTrial.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.ScheduleChecker;
import io.interlock.core.planning.ScheduleReverser;
import io.interlock.core.planning.testing.OutageTrial;
import io.interlock.core.planning.testing.SimulatedGrid;
import io.interlock.core.state.InterlockState;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlannerTest {
    /** A busbar with a disconnector and a breaker to each of the synchronous infeeds G and H and the loads A, B and C. */
    private static final ModelDefinition SINGLE_BUSBAR = createSingleBusbar();

    @ParameterizedTest
    @EnumSource
    void isolatesEquipmentMinimallyAndReturnsToTheStartingState(PlanRequest.Equipment type) {
        SimulatedGrid grid = SimulatedGrid.generateGrid(40, 11);
        for (OutageTrial.Target target : OutageTrial.sampleTargets(grid.getDefinition(), type, 70, 5)) {
            OutageTrial trial = new OutageTrial(grid, target);
            Plan plan = trial.planIsolation();
            assertThat(trial.runRoundTrip(plan, true)).as("%s", plan).isTrue();
            assertThat(trial.runRoundTrip(plan, false)).as("%s", plan).isTrue();
        }
    }

    /** Some loads have feeders from two busbars, and so can carry the supply of one of them. */
    @Test
    void neverSuppliesABusbarThroughAFeeder() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(40, 11);
        for (OutageTrial.Target target : OutageTrial.sampleTargets(grid.getDefinition(), BUSBAR, 1_000, 5)) {
            if (target.id().contains(".33.")) {
                Plan isolation = grid.createPlan(ISOLATE_AND_EARTH, BUSBAR, target.id());
                executeWithoutBackFeed(grid, isolation);
                executeWithoutBackFeed(
                        grid, ScheduleReverser.reverseSchedule(grid.getState(), new Schedule(isolation.steps())));
                grid.executePlan(isolation);
                executeWithoutBackFeed(grid, grid.createPlan(RESTORE, BUSBAR, target.id()));
            }
        }
    }

    private static void executeWithoutBackFeed(SimulatedGrid grid, Plan plan) {
        assertThat(plan.steps()).isNotEmpty();
        for (int index = 0; index < plan.steps().size(); index++) {
            grid.executeStep(plan, index);
            assertThat(grid.listBackFedLoads())
                    .as(
                            "after step %d of %s",
                            index + 1,
                            plan.steps().stream().map(ScheduleStep::device).toList())
                    .isEmpty();
        }
    }

    @Test
    void closesAnOpenCouplerForABusTransfer() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.switchOff("S1.132.BC.Q0");
        Plan plan = grid.createPlan(ISOLATE_AND_EARTH, BUSBAR, "S1.132.BB1");
        grid.executePlan(plan);
        assertThat(plan.steps())
                .extracting(ScheduleStep::device)
                .filteredOn(device -> device.endsWith("Q0"))
                .containsExactly("S1.132.BC.Q0", "S1.132.BC.Q0");
    }

    /** G1 - bus1 -[C1]- -(C0)- -[C2]- bus2, and a load whose selector Q2 is normally on bus2 but has moved to Q1. */
    @Test
    void closesANormallyOpenCouplerToTransferACircuitBack() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G1", "bus1")
                .addDisconnector("C1", "bus1", "c1", Position.CLOSED)
                .addBreaker("C0", "c1", "c2", Position.OPEN)
                .addDisconnector("C2", "c2", "bus2", Position.CLOSED)
                .addDisconnector("Q1", "bus1", "bay", Position.OPEN)
                .addDisconnector("Q2", "bus2", "bay", Position.CLOSED)
                .addBreaker("Q0", "bay", "load", Position.CLOSED)
                .addLoad("D", "load")
                .buildDefinition());
        interlock.changePoint("Q1", PointValue.CLOSED);
        interlock.changePoint("Q2", PointValue.OPEN);
        Plan plan = Planner.createPlan(interlock.getState(), new PlanRequest(RESTORE, BUSBAR, "bus2"));
        assertThat(plan.steps()).extracting(ScheduleStep::device).containsExactly("C0", "Q2", "Q1");
    }

    @Test
    void restoresALineToTheOtherBusbarWhileItsOwnIsEarthed() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        boolean isOnFirstBusbar = grid.getInterlock().getReading("S1.132.L1.Q1") == Reading.CLOSED;
        grid.executePlan(grid.createPlan(ISOLATE_AND_EARTH, LINE, "L1"));
        grid.executePlan(grid.createPlan(ISOLATE_AND_EARTH, BUSBAR, isOnFirstBusbar ? "S1.132.BB1" : "S1.132.BB2"));
        grid.executePlan(grid.createPlan(RESTORE, LINE, "L1"));
        assertThat(grid.getInterlock().getReading(isOnFirstBusbar ? "S1.132.L1.Q2" : "S1.132.L1.Q1"))
                .isEqualTo(Reading.CLOSED);
        assertThat(grid.createPlan(RESTORE, LINE, "L1").steps()).isEmpty();
    }

    @Test
    void synchronizesATieBetweenIslands() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        assertThat(grid.createPlan(RESTORE, LINE, "TIE1").steps())
                .extracting(ScheduleStep::synchronize)
                .containsExactly(false, true);
    }

    @Test
    void leavesATieOpenUnlessTheRequestAsksForIt() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        for (String tie : List.of("TIE1", "TIE2")) {
            grid.executePlan(grid.createPlan(ISOLATE_AND_EARTH, LINE, tie));
            Plan restoration = grid.createPlan(RESTORE, LINE, tie);
            grid.executePlan(restoration);
            assertThat(restoration.notes()).anyMatch(note -> note.contains("It is normally open"));
            assertThat(grid.listAbnormalSwitches()).isEmpty();
        }
        assertThat(grid.createPlan(RESTORE, LINE, "TIE2").steps()).isEmpty();
        Plan closing = Planner.createPlan(grid.getState(), new PlanRequest(RESTORE, LINE, "TIE2", false, true));
        grid.executePlan(closing);
        assertThat(listIds(closing.sideEffects(), PlanNote.Kind.NORMALLY_OPEN_CLOSED))
                .hasSize(1)
                .isEqualTo(grid.listAbnormalSwitches());
    }

    @ParameterizedTest
    @EnumSource
    void reachesTheSameStateWhenPlannedAgainAfterAnyStep(PlanRequest.Equipment type) {
        SimulatedGrid grid = SimulatedGrid.generateGrid(20, 3);
        Random random = new Random(1);
        for (OutageTrial.Target target : OutageTrial.sampleTargets(grid.getDefinition(), type, 40, 2)) {
            Plan isolation = grid.createPlan(ISOLATE_AND_EARTH, type, target.id());
            if (isolation.steps().isEmpty()) {
                continue;
            }
            grid.executePlan(isolation);
            Set<String> isolated = grid.listAbnormalSwitches();
            executeWithSecondPlan(grid, RESTORE, target, random);
            assertThat(grid.listAbnormalSwitches()).as(target.id()).isEmpty();
            executeWithSecondPlan(grid, ISOLATE_AND_EARTH, target, random);
            assertThat(grid.listAbnormalSwitches()).as(target.id()).isEqualTo(isolated);
            grid.executePlan(ScheduleReverser.reverseSchedule(grid.getState(), new Schedule(isolation.steps())));
        }
    }

    @Test
    void keepsFeedersOffThatWereSwitchedOffBeforeABusbarOutage() {
        SimulatedGrid grid = new SimulatedGrid(SINGLE_BUSBAR);
        grid.switchOff("H0");
        grid.getInterlock().advanceSilently(2 * 3_600_000);
        grid.getInterlock().advanceTime(1);
        grid.switchOff("A0");
        grid.tripBreakers("B0");
        Plan isolation = grid.createPlan(ISOLATE_AND_EARTH, BUSBAR, "bus");
        grid.executePlan(isolation);
        Plan restoration = grid.createPlan(RESTORE, BUSBAR, "bus");
        grid.executePlan(restoration);
        assertThat(isolation.overrides()).hasSize(1);
        assertThat(grid.listLiveLoads()).containsExactly("C");
        assertThat(grid.listAbnormalSwitches())
                .containsExactlyInAnyOrder("A0", "B0", "H0")
                .isEqualTo(listIds(restoration.undone(), PlanNote.Kind.STAYS_OPEN));
    }

    @Test
    void reversesAScheduleThatHasRunInPartButNotPastATag() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        Schedule schedule =
                new Schedule(grid.createPlan(ISOLATE_AND_EARTH, LINE, "L1").steps());
        for (int stepCount = 0; stepCount <= schedule.steps().size(); stepCount++) {
            grid.executeSteps(schedule.steps().subList(0, stepCount), List.of());
            Plan reversal = ScheduleReverser.reverseSchedule(grid.getState(), schedule);
            grid.executePlan(reversal);
            assertThat(reversal.steps()).hasSize(stepCount);
            assertThat(grid.listAbnormalSwitches()).isEmpty();
        }
        grid.executeSteps(schedule.steps(), List.of());
        grid.addTag(TagKind.DO_NOT_OPERATE, "S1.132.L1.Q8");
        Plan reversal = ScheduleReverser.reverseSchedule(grid.getState(), schedule);
        assertThat(reversal.steps()).isEmpty();
        assertThat(reversal.obstacle()).contains("crew on site");
    }

    @Test
    void namesTheHoldOfAnEarthedLine() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.executePlan(grid.createPlan(ISOLATE_AND_EARTH, LINE, "L1"));
        Tag hold = grid.addTag(TagKind.HOLD, "S2.132.L1");
        Plan plan = grid.createPlan(RESTORE, LINE, "L1");
        assertThat(plan.steps()).isEmpty();
        assertThat(plan.obstacle()).contains("hold " + hold.id(), "carol", "crew on site");
    }

    @Test
    void offersToIsolateBeyondABrokenContact() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.getInterlock().changePoint("S2.132.L1.Q9", PointValue.BAD_QUALITY);
        assertThat(grid.createPlan(ISOLATE_AND_EARTH, LINE, "L1").notes())
                .singleElement()
                .asString()
                .contains("further out");
        grid.executePlan(
                Planner.createPlan(grid.getState(), new PlanRequest(ISOLATE_AND_EARTH, LINE, "L1", true, false)));
        assertThat(grid.listAbnormalSwitches()).hasSize(9).contains("S2.132.L1.Q8");
    }

    @Test
    void stopsTheSearchOfAZoneAtItsLimit() {
        TestNetworkBuilder network = new TestNetworkBuilder().addSource("G", "n1000");
        for (int index = 0; index < 1_000; index++) {
            network.addBreaker("Q" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
        }

        Plan plan = new SimulatedGrid(network.buildDefinition())
                .createPlan(ISOLATE_AND_EARTH, PlanRequest.Equipment.BUSBAR, "n0");

        assertThat(plan.obstacle()).contains("more than 500 nodes");
    }

    /** G - bus -[Q1]- -[Q0]- near ==== L ==== far -[F0]- load D, which could back-feed through its breaker */
    @Test
    void claimsNoIsolationWhereOnlyABreakerSeparatesALoad() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addDisconnector("Q1", "bus", "bay", Position.CLOSED)
                .addBreaker("Q0", "bay", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .addBreaker("F0", "far", "load", Position.CLOSED)
                .addLoad("D", "load")
                .buildDefinition());
        Plan plan = grid.createPlan(ISOLATE_AND_EARTH, LINE, "L");
        assertThat(plan.feasible()).isFalse();
        assertThat(plan.reasons()).extracting(Reason::code).containsExactly(ReasonCode.EARTH_NOT_ISOLATED);
        assertThat(plan.reasons().getFirst().message())
                .isEqualTo(plan.obstacle())
                .contains("load D", "import overlay");
    }

    /** G - g -[G0]- -[G1]- bus -[S1]- corner -[S2]- other -[S3]- load D, where the S are load-break switches */
    @Test
    void neverClosesAnIsolatingLoadBreakSwitchAsARingBreaker() {
        SimulatedGrid grid = new SimulatedGrid(addBay(new TestNetworkBuilder(), "G", "bus", "g")
                .addSource("G", "g")
                .addLoadBreakSwitch("S0", "bus", "spare", Position.CLOSED)
                .addLoadBreakSwitch("S1", "bus", "corner", Position.CLOSED)
                .addLoadBreakSwitch("S2", "corner", "other", Position.CLOSED)
                .addLoadBreakSwitch("S3", "other", "load", Position.CLOSED)
                .addLoad("D", "load")
                .buildDefinition());
        grid.executePlan(grid.createPlan(ISOLATE_AND_EARTH, BUSBAR, "bus"));
        assertThat(grid.listAbnormalSwitches()).contains("G1", "S1");
    }

    /** G - g -[G0]- bus with load D -[Q9]- near ==== L ==== far */
    @Test
    void prefersBreakingChargingCurrentToInterruptingOtherLoads() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bus", Position.CLOSED)
                .addLoad("D", "bus")
                .addDisconnector("Q9", "bus", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .buildDefinition());
        assertThat(grid.createPlan(ISOLATE_AND_EARTH, LINE, "L").steps())
                .extracting(ScheduleStep::device)
                .containsExactly("Q9");
    }

    /** G - g -[G1]- -[G0]- near ==== L ==== far -[H0]- -[H1]- h - H, without a synchro-check relay */
    @Test
    void saysBeforehandThatASplitCannotBeReversed() {
        SimulatedGrid grid =
                new SimulatedGrid(addBay(addBay(new TestNetworkBuilder(), "G", "g", "near"), "H", "h", "far")
                        .addSource("G", "g")
                        .addSource("H", "h")
                        .addLine("L", "near", "far")
                        .buildDefinition());
        OutageTrial trial = new OutageTrial(grid, new OutageTrial.Target(LINE, "L", List.of("near", "far")));
        Plan plan = trial.planIsolation();
        assertThat(plan.notes())
                .anyMatch(note ->
                        note.contains("does not return breaker G0") && note.contains("unsynchronized networks"));
        assertThat(trial.runRoundTrip(plan, true)).isFalse();
    }

    @Test
    void namesASilentRemoteEndOrATagAsTheObstacle() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.getInterlock()
                .submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, null, "L2", "crew on site"));
        assertThat(grid.createPlan(RESTORE, LINE, "L2").obstacle()).contains("crew on site");
        grid.getInterlock().advanceTime(3_000, "S3");
        Plan plan = grid.createPlan(ISOLATE_AND_EARTH, LINE, "L1");
        assertThat(plan.feasible()).isFalse();
        assertThat(plan.steps()).isEmpty();
        assertThat(plan.obstacle())
                .contains(grid.getDefinition().stations().get(2).name());
        assertThatThrownBy(() -> grid.createPlan(RESTORE, TRANSFORMER, "L1"))
                .hasMessage("There is no transformer 'L1'");
    }

    /** G - bus -[Q1]- -[Q0]- near ==== L ==== far */
    @Test
    void onlyIsolatesWithoutAnEarthingSwitch() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addDisconnector("Q1", "bus", "bay", Position.CLOSED)
                .addBreaker("Q0", "bay", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .buildDefinition());
        Plan plan = Planner.createPlan(interlock.getState(), new PlanRequest(ISOLATE_AND_EARTH, LINE, "L"));
        assertThat(plan.steps()).extracting(ScheduleStep::device).containsExactly("Q0", "Q1");
        assertThat(plan.notes()).singleElement().asString().contains("no earthing switch");
        assertThat(Planner.createPlan(interlock.getState(), new PlanRequest(ISOLATE_AND_EARTH, BUSBAR, "bus"))
                        .obstacle())
                .contains("source G", "import overlay");
    }

    /** G - bus -[Q1]- -[Q0]- near ==== L ==== far, with load D and the earthing switch Q8 */
    @Test
    void marksTheStepsOfARadialLineThatNeedAnOverride() {
        ModelDefinition model = new TestNetworkBuilder()
                .addSource("G", "bus")
                .addDisconnector("Q1", "bus", "bay", Position.CLOSED)
                .addBreaker("Q0", "bay", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .addLoad("D", "far")
                .addEarthingSwitch("Q8", "far", Position.OPEN)
                .buildDefinition();
        PlanRequest request = new PlanRequest(ISOLATE_AND_EARTH, LINE, "L");
        InterlockState state = new TestInterlock(model).getState();
        Plan plan = Planner.createPlan(state, request);
        assertThat(plan.steps()).extracting(ScheduleStep::device).containsExactly("Q0", "Q1", "Q8");
        assertThat(plan.overrides()).extracting(Plan.RequiredOverride::step).containsExactly(1, 3);
        ScheduleReport report = ScheduleChecker.checkSchedule(state, new Schedule(plan.steps()));
        assertThat(report.safe()).isFalse();
        assertThat(report.executable()).isTrue();
        assertThat(report.firstUnsafeStep()).isEqualTo(1);
        assertThat(report.steps())
                .extracting(ScheduleReport.StepResult::needsOverride)
                .containsExactly(true, false, true);

        TestInterlock locked =
                new TestInterlock(model, RuleModes.of(Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED)));
        locked.connectStations();
        assertThat(Planner.createPlan(locked.getState(), request).obstacle()).contains("load D");
        assertThat(ScheduleChecker.checkSchedule(locked.getState(), new Schedule(plan.steps()))
                        .executable())
                .isFalse();
    }

    /** G - g -[G0]- bay -[G1]- bus, from which the breaker Q0 alone leads to line L, and the disconnector F1 to load D */
    @Test
    void isolatesTheBusbarOfALineWithoutADisconnector() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bay", Position.CLOSED)
                .addDisconnector("G1", "bay", "bus", Position.CLOSED)
                .addBreaker("Q0", "bus", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .addDisconnector("F1", "bus", "feeder", Position.CLOSED)
                .addLoad("D", "feeder")
                .buildDefinition());
        Plan plan = Planner.createPlan(interlock.getState(), new PlanRequest(ISOLATE_AND_EARTH, LINE, "L"));
        assertThat(plan.steps()).extracting(ScheduleStep::device).containsExactly("Q0", "G0", "G1", "F1");
        assertThat(plan.overrides()).extracting(Plan.RequiredOverride::step).containsExactly(2);
        assertThat(plan.notes()).contains("Loads that lose supply: D.", "Taken out of service too: bus at A.");
    }

    /** Runs a random part of the plan for {@code goal}, and then a new plan. */
    private static void executeWithSecondPlan(
            SimulatedGrid grid, PlanRequest.Goal goal, OutageTrial.Target target, Random random) {
        Plan first = grid.createPlan(goal, target.type(), target.id());
        grid.executeSteps(first.steps().subList(0, random.nextInt(first.steps().size())), first.overrides());
        grid.executePlan(grid.createPlan(goal, target.type(), target.id()));
    }

    private static ModelDefinition createSingleBusbar() {
        TestNetworkBuilder network = new TestNetworkBuilder();
        Stream.of("G", "H").forEach(id -> addBay(network, id, "bus", id).addSource(id, id, "north"));
        Stream.of("A", "B", "C").forEach(id -> addBay(network, id, "bus", id).addLoad(id, id));
        return network.buildDefinition();
    }

    private static TestNetworkBuilder addBay(TestNetworkBuilder network, String bay, String busbar, String terminal) {
        return network.addDisconnector(bay + "1", busbar, bay + ".n", Position.CLOSED)
                .addBreaker(bay + "0", bay + ".n", terminal, Position.CLOSED);
    }
}
