package io.interlock.core.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.remedy.RemedyPlanner;
import io.interlock.core.planning.supply.SupplyPlanner;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How trips, withdrawals, tags and unknown readings limit every kind of plan. */
class PlanRestrictionTest {
    @ParameterizedTest
    @CsvSource({"A0,BAD_QUALITY", "A9,OPEN"})
    void separatesATrippedLineWhateverItsBayReports(String device, PointValue value) {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "a")
                .addLoad("E", "a")
                .addBreaker("A0", "a", "bay", Position.CLOSED)
                .addDisconnector("A9", "bay", "near", Position.CLOSED)
                .addBreaker("B0", "b", "far", Position.CLOSED)
                .addLine("L", "near", "far")
                .addSensor("V", "far")
                .addBreaker("T0", "a", "b", Position.CLOSED)
                .addBreaker("F0", "b", "load", Position.CLOSED)
                .addLoad("D", "load")
                .buildDefinition());
        grid.tripBreakers("A0", "T0");
        grid.releaseSwitches(List.of("T0"));
        grid.getInterlock().changePoint(device, value);

        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null));

        assertThat(plan.orders().stream().flatMap(order -> order.steps().stream()))
                .extracting(ScheduleStep::device)
                .containsExactly("B0", "T0");
    }

    @Test
    void leavesARingOpenBesideATrippedLine() {
        TestNetworkBuilder network = new TestNetworkBuilder().addSource("G", "c0");
        for (int index = 0; index < 3; index++) {
            network.addBreaker("R" + index, "c" + index, "c" + (index + 1) % 3, Position.CLOSED)
                    .addDisconnector("Q" + index, "c" + index, "near" + index, Position.CLOSED)
                    .addLine("L" + index, "near" + index, "far" + index);
        }
        SimulatedGrid grid = new SimulatedGrid(network.buildDefinition());
        grid.tripBreakers("R1", "R2");

        grid.executePlan(planLine(grid, PlanRequest.Goal.ISOLATE_AND_EARTH));

        assertThat(grid.isLive("far2")).isFalse();
    }

    @Test
    void restoresATrippedLineOnlyAfterItsRelease() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.tripBreakers("S1.132.L1.Q0");

        assertThat(planLine(grid, PlanRequest.Goal.RESTORE).obstacle()).contains("has tripped");
        grid.releaseSwitches(List.of("S1.132.L1.Q0"));
        grid.executePlan(planLine(grid, PlanRequest.Goal.RESTORE));
    }

    @Test
    void reportsTheWithdrawalThatRefusesACloseInsteadOfARemedy() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.switchOff("S1.132.BC.Q0");
        grid.getInterlock()
                .submitRequest(
                        "bob", new Request.ReleaseSwitches(null, List.of("S1.132.BC.Q0"), true, null, "SF6 lost"));

        Remedy remedy =
                RemedyPlanner.findRemedy(grid.getState(), new RemedyRequest("S1.132.BC.Q0", Action.CLOSE, false));

        assertThat(remedy.reasons()).extracting(Reason::code).containsExactly(ReasonCode.WITHDRAWN_CIRCUIT);
        assertThat(remedy.plan()).isNull();
        assertThat(remedy.advice()).extracting(PlanNote::kind).containsExactly(PlanNote.Kind.OBSTACLE);
    }

    @Test
    void closesNoWithdrawnCouplerAsARemedy() {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        grid.switchOff("S1.132.BC.Q0");
        grid.getInterlock()
                .submitRequest(
                        "bob", new Request.ReleaseSwitches(null, List.of("S1.132.BC.Q0"), true, null, "SF6 lost"));

        Plan plan = RemedyPlanner.findRemedy(grid.getState(), new RemedyRequest("S1.132.L1.Q2", Action.CLOSE, false))
                .plan();

        assertThat(Stream.ofNullable(plan).flatMap(found -> found.steps().stream()))
                .extracting(ScheduleStep::device)
                .doesNotContain("S1.132.BC.Q0");
    }

    @ParameterizedTest
    @ValueSource(strings = {".Q", ".Q8"})
    void removesNoEarthBesideAPortableEarth(String reversedIdPart) {
        SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);
        Plan outage = planLine(grid, PlanRequest.Goal.ISOLATE_AND_EARTH);
        grid.executePlan(outage);
        grid.addTag(TagKind.PORTABLE_EARTH, "S2.132.L1");

        Plan reversal = ScheduleReverser.reverseSchedule(
                grid.getState(),
                new Schedule(outage.steps().stream()
                        .filter(step -> step.device().contains(reversedIdPart))
                        .toList()));

        assertThat(reversal.steps()).isEmpty();
        assertThat(reversal.obstacle()).contains("portable earth");
    }

    @Test
    void namesALiveLoadWhoseOtherPathIsUncertain() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("A0", "a", "b", Position.CLOSED)
                .addBreaker("T0", "a", "c", Position.OPEN)
                .addBreaker("B0", "b", "b1", Position.CLOSED)
                .addDisconnector("B9", "b1", "near", Position.CLOSED)
                .addBreaker("C0", "c", "c1", Position.CLOSED)
                .addDisconnector("C9", "c1", "far", Position.CLOSED)
                .addLine("L1", "near", "far")
                .addLoad("D", "c")
                .addSensor("V", "c")
                .buildDefinition());
        Stream.of("A0", "T0").forEach(device -> grid.getInterlock().changePoint(device, PointValue.BAD_QUALITY));

        assertNamesLoad(planLine(grid, PlanRequest.Goal.ISOLATE_AND_EARTH).sideEffects(), PlanNote.Kind.LOAD_LOST);
    }

    @Test
    void namesAnUncertainLoadBeyondTheAreaThatCertainlyLosesItsSupply() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("B0", "a", "b1", Position.CLOSED)
                .addDisconnector("B9", "b1", "near", Position.CLOSED)
                .addBreaker("C0", "c", "c1", Position.CLOSED)
                .addDisconnector("C9", "c1", "far", Position.CLOSED)
                .addLine("L1", "near", "far")
                .addBreaker("F0", "c", "d", Position.CLOSED)
                .addLoad("D", "d")
                .addBreaker("T0", "d", "h", Position.OPEN)
                .addSource("H", "h")
                .buildDefinition());
        Stream.of("F0", "T0").forEach(device -> grid.getInterlock().changePoint(device, PointValue.BAD_QUALITY));

        assertNamesLoad(planLine(grid, PlanRequest.Goal.ISOLATE_AND_EARTH).sideEffects(), PlanNote.Kind.LOAD_LOST);
    }

    @Test
    void namesALoadWhoseUncertainSupplyIsInterrupted() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addLoad("E", "bus1")
                .addBreaker("C0", "bus1", "bus2", Position.CLOSED)
                .addDisconnector("F1", "bus1", "bay", Position.CLOSED)
                .addDisconnector("F2", "bus2", "bay", Position.OPEN)
                .addBreaker("F0", "bay", "load", Position.CLOSED)
                .addLoad("D", "load")
                .buildDefinition());
        grid.getInterlock().changePoint("F1", PointValue.BAD_QUALITY);

        assertNamesLoad(
                SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null))
                        .sideEffects(),
                PlanNote.Kind.LOAD_INTERRUPTED);
    }

    private static void assertNamesLoad(List<PlanNote> notes, PlanNote.Kind kind) {
        assertThat(notes.stream().filter(note -> note.kind() == kind).flatMap(note -> note.ids().stream()))
                .containsExactly("D");
    }

    private static Plan planLine(SimulatedGrid grid, PlanRequest.Goal goal) {
        return grid.createPlan(goal, PlanRequest.Equipment.LINE, "L1");
    }
}
