package io.interlock.core.schedule;

import static io.interlock.core.schedule.PlanRequest.Equipment.BUSBAR;
import static io.interlock.core.schedule.PlanRequest.Equipment.LINE;
import static io.interlock.core.schedule.PlanRequest.Equipment.TRANSFORMER;
import static io.interlock.core.schedule.PlanRequest.Goal.ISOLATE_AND_EARTH;
import static io.interlock.core.schedule.PlanRequest.Goal.RESTORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.TestInterlock;
import io.interlock.core.telemetry.PointValue;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Color;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.SectionColor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private record Target(String id, String node) {}

    @Test
    void isolatesAndRestoresTwoHundredRandomLines() {
        GeneratedGrid grid = new GeneratedGrid(160, 11);
        List<Target> lines = new ArrayList<>(listBranches(grid.getDefinition().lines()));
        Collections.shuffle(lines, new Random(5));
        assertThat(cycleEquipment(grid, LINE, lines.subList(0, 200))).isGreaterThan(180);
    }

    @Test
    void isolatesAndRestoresTransformers() {
        GeneratedGrid grid = new GeneratedGrid(30, 12);
        List<Target> transformers = listBranches(grid.getDefinition().transformers());
        assertThat(cycleEquipment(grid, TRANSFORMER, transformers)).isGreaterThan(transformers.size() * 3 / 4);
    }

    @Test
    void isolatesAndRestoresBusbars() {
        GeneratedGrid grid = new GeneratedGrid(30, 13);
        List<Target> busbars = grid.getDefinition().nodes().stream()
                .filter(node -> node.id().matches(".*BB[12]"))
                .map(node -> new Target(node.id(), node.id()))
                .toList();
        assertThat(cycleEquipment(grid, BUSBAR, busbars)).isGreaterThan(busbars.size() / 2);
    }

    @Test
    void closesAnOpenCouplerForABusTransfer() {
        GeneratedGrid grid = new GeneratedGrid(10, 1);
        grid.getInterlock().changePoint("S1.132.BC.Q0", PointValue.OPEN);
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
        GeneratedGrid grid = new GeneratedGrid(10, 1);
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
        GeneratedGrid grid = new GeneratedGrid(10, 1);
        assertThat(grid.createPlan(RESTORE, LINE, "TIE1").steps())
                .extracting(ScheduleStep::synchronize)
                .containsExactly(false, true);
    }

    @Test
    void namesASilentRemoteEndOrATagAsTheObstacle() {
        GeneratedGrid grid = new GeneratedGrid(10, 1);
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
                .contains("source G");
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

    /** G - g -[G0]- bay -[G1]- bus, from which the breakers Q0 and F0 alone lead to line L and to load D */
    @Test
    void isolatesTheBusbarOfALineWithoutADisconnector() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bay", Position.CLOSED)
                .addDisconnector("G1", "bay", "bus", Position.CLOSED)
                .addBreaker("Q0", "bus", "near", Position.CLOSED)
                .addLine("L", "near", "far")
                .addBreaker("F0", "bus", "feeder", Position.CLOSED)
                .addLoad("D", "feeder")
                .buildDefinition());
        Plan plan = Planner.createPlan(interlock.getState(), new PlanRequest(ISOLATE_AND_EARTH, LINE, "L"));
        assertThat(plan.steps()).extracting(ScheduleStep::device).containsExactly("Q0", "G0", "G1");
        assertThat(plan.overrides()).extracting(Plan.RequiredOverride::step).containsExactly(2);
        assertThat(plan.notes().getFirst()).contains("out of service too");
    }

    private static List<Target> listBranches(List<ModelDefinition.Branch> branches) {
        return branches.stream()
                .map(branch -> new Target(branch.id(), branch.nodes().getFirst()))
                .toList();
    }

    /** Takes each target out of service and back, and returns how many needed no override. Only supply may need one. */
    private static int cycleEquipment(GeneratedGrid grid, PlanRequest.Equipment equipment, List<Target> targets) {
        int feasibleCount = 0;
        for (Target target : targets) {
            Plan isolation = grid.createPlan(ISOLATE_AND_EARTH, equipment, target.id());
            assertThat(isolation.feasible()).as(isolation.obstacle()).isTrue();
            if (!isolation.overrides().isEmpty()) {
                assertThat(isolation.overrides())
                        .flatExtracting(Plan.RequiredOverride::reasons)
                        .allMatch(reason -> reason.code().isSupplyRule());
                continue;
            }
            boolean wasInService =
                    grid.createPlan(RESTORE, equipment, target.id()).steps().isEmpty();
            List<String> abnormalSwitches = grid.findAbnormalSwitches();
            grid.executePlan(isolation);
            assertColor(grid, target, Color.EARTHED);
            grid.executePlan(grid.createPlan(RESTORE, equipment, target.id()));
            assertColor(grid, target, Color.ENERGIZED);
            if (wasInService) {
                assertThat(grid.findAbnormalSwitches()).as(target.id()).isEqualTo(abnormalSwitches);
            }
            feasibleCount++;
        }
        System.out.printf("%s: %d of %d have a plan without an override%n", equipment, feasibleCount, targets.size());
        return feasibleCount;
    }

    private static void assertColor(GeneratedGrid grid, Target target, Color expected) {
        InterlockState state = grid.getInterlock().getState();
        int section =
                state.getModel().getNodeSection(state.getModel().getNodes().requireIndex(target.node()));
        assertThat(Coloring.colorGrid(state.getTopology()).getColor(section))
                .as(target.id())
                .isEqualTo(new SectionColor(expected, Certainty.CERTAIN));
    }
}
