package io.interlock.core.planning.remedy;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.core.planning.testing.OutageTrial.listIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L1 is a tapped line between S1, S2 and S3, which have double busbars. L2 is earthed. */
class RemedyPlannerTest {
    private SimulatedGrid grid = SimulatedGrid.generateGrid(10, 1);

    @Test
    void hasNoStepsForAPermittedCommand() {
        assertThat(findRemedy(OPEN, "S1.132.L1.Q0"))
                .isEqualTo(new Remedy(grid.getState().getVersion(), List.of(), null, false, List.of()));
    }

    @Test
    void opensTheBreakerBeforeADisconnector() {
        assertThat(clearRefusal(OPEN, "S1.132.L1.Q9")).containsExactly("S1.132.L1.Q0", "S1.132.L1.Q9");
    }

    @Test
    void closesTheCouplerBeforeASecondSelector() {
        grid.switchOff("S1.132.BC.Q0");
        assertThat(clearRefusal(CLOSE, "S1.132.L1.Q2")).containsExactly("S1.132.BC.Q0", "S1.132.L1.Q2");
    }

    @Test
    void removesEarthsAndSaysSo() {
        grid.executeSteps(List.of(new ScheduleStep("S1.132.L2.Q9", CLOSE, false, null)), List.of());
        assertThat(listIds(findRemedy(CLOSE, "S1.132.L2.Q1").plan().sideEffects(), PlanNote.Kind.EARTH_REMOVED))
                .hasSize(2);
        assertThat(clearRefusal(CLOSE, "S1.132.L2.Q1")).containsExactly("S1.132.L2.Q8", "S2.132.L2.Q8", "S1.132.L2.Q1");
    }

    @Test
    void isolatesBeyondABrokenContactBeforeEarthing() {
        grid.getInterlock().changePoint("S2.132.L1.Q9", PointValue.BAD_QUALITY);
        assertThat(clearRefusal(CLOSE, "S1.132.L1.Q8")).hasSize(7).contains("S2.132.L1.Q1");
    }

    @Test
    void isolatesADisconnectorWhoseOwnContactIsBroken() {
        grid.getInterlock().changePoint("S2.132.L1.Q9", PointValue.BAD_QUALITY);
        Remedy remedy = findRemedy(OPEN, "S2.132.L1.Q9");
        grid.executePlan(remedy.plan());
        assertThat(remedy.clearsRefusal()).isFalse();
        assertThat(listIds(remedy.advice(), PlanNote.Kind.UNKNOWN_READING)).containsExactly("S2.132.L1.Q9");
        assertThat(grid.addTag(TagKind.PORTABLE_EARTH, "S2.132.L1.n2")).isNotNull();
    }

    @Test
    void isolatesBeyondASilentSwitchingStation() {
        grid = createChain(false);
        assertThat(clearRefusal(CLOSE, "A8")).containsExactly("A0", "C0", "A9", "C9", "A8");
    }

    @Test
    void explainsWhyASilentStationWithALoadCannotBeIsolated() {
        grid = createChain(true);
        Remedy remedy = findRemedy(CLOSE, "A8");
        assertThat(remedy.plan()).isNull();
        assertThat(remedy.advice())
                .extracting(PlanNote::message)
                .anyMatch(message -> message.contains("load DB"))
                .anyMatch(message -> message.contains("on site"))
                .noneMatch(message -> message.contains("portable earth"));
    }

    @Test
    void deenergizesASilentStationFromItsNeighbors() {
        grid = createChain(true);
        grid.executePlan(findRemedy(OPEN, "B9").plan());
        assertThat(grid.isLive("b1")).isFalse();
    }

    /** G - g -[G0]- bus with load D -[F1]- -[F0]- near ==== L ==== far, in the silent station B with an earthing switch */
    @Test
    void separatesASilentStationBeforeEnergizing() {
        grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bus", Position.OPEN)
                .addLoad("D", "bus")
                .addDisconnector("F1", "bus", "bay", Position.CLOSED)
                .addBreaker("F0", "bay", "near", Position.CLOSED)
                .selectStation("B")
                .addEarthingSwitch("B8", "far", Position.OPEN)
                .addLine("L", "near", "far")
                .buildDefinition());
        grid.silenceStations(List.of("B"));
        assertThat(clearRefusal(CLOSE, "G0")).containsExactly("F0", "G0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"S2", "S4", "S7"})
    void switchesNothingOffToCloseTowardsASilentStation(String silentStation) {
        List<ModelDefinition.Switch> lineEnds = grid.getDefinition().lines().stream()
                .filter(line -> line.nodes().stream().anyMatch(node -> node.startsWith(silentStation + ".")))
                .flatMap(line -> line.nodes().stream())
                .flatMap(node -> grid.getDefinition().switches().stream()
                        .filter(device -> device.id().startsWith(node + ".Q")))
                .toList();
        lineEnds.stream()
                .filter(device -> device.kind() == SwitchKind.BREAKER && device.normalPosition() == Position.CLOSED)
                .forEach(device -> grid.tripBreakers(device.id()));
        grid.silenceStations(List.of(silentStation));
        assertThat(lineEnds).isNotEmpty();
        for (ModelDefinition.Switch device : grid.getDefinition().switches()) {
            Remedy remedy = findRemedy(CLOSE, device.id());
            if (remedy.plan() != null && device.kind() != SwitchKind.EARTHING_SWITCH) {
                assertThat(listIds(
                                remedy.plan().sideEffects(),
                                PlanNote.Kind.LOAD_LOST,
                                PlanNote.Kind.EQUIPMENT_DEENERGIZED))
                        .as(
                                "%s",
                                remedy.plan().steps().stream()
                                        .map(step -> step.action() + " " + step.device())
                                        .toList())
                        .isEmpty();
            }
        }
    }

    @Test
    void namesTheTagsAndPermitsThatNoSwitchingClears() {
        Tag tag = grid.addTag(TagKind.DO_NOT_OPERATE, "S1.132.L1.Q0");
        Decision permit = grid.getInterlock().requestPermit("bob", "S2.132.L1.Q0", OPEN);
        assertThat(findRemedy(OPEN, "S1.132.L1.Q0").plan()).isNull();
        assertThat(listIds(findRemedy(OPEN, "S1.132.L1.Q0").advice(), PlanNote.Kind.TAG))
                .containsExactly(tag.id());
        assertThat(listIds(findRemedy(OPEN, "S2.132.L1.Q0").advice(), PlanNote.Kind.PERMIT))
                .containsExactly(permit.permitId());
    }

    @Test
    void namesOnlyTheHoldAtFaultAndDoesNotBypassIt() {
        grid.switchOff("S1.33.F1.Q0");
        Tag hold = grid.addTag(TagKind.HOLD, "S1.33.F1");
        grid.addTag(TagKind.HOLD, "S1.132.L2");
        Remedy remedy = findRemedy(CLOSE, "S1.33.F1.Q0");
        assertThat(remedy.plan()).isNull();
        assertThat(listIds(remedy.advice(), PlanNote.Kind.TAG)).containsExactly(hold.id());
    }

    @Test
    void disconnectsTheGeneratorsOfAnIslandThatCannotBeSynchronized() {
        grid = createIsland();

        assertThat(clearRefusal(CLOSE, "M0"))
                .containsExactlyInAnyOrder("G0", "H0", "M0")
                .endsWith("M0");
        assertThat(grid.isLive("island")).isTrue();
    }

    @Test
    void advisesNoSwitchingAgainstASourceThatNoSwitchSeparates() {
        grid = createIsland();

        assertThat(findRemedy(CLOSE, "T8").reasons())
                .extracting(Reason::message)
                .hasSize(2)
                .allMatch(message -> message.contains("no switching in this grid can isolate it"));
        assertThat(findRemedy(CLOSE, "B8").reasons())
                .extracting(Reason::message)
                .anyMatch(message -> message.contains("first open the breakers"));
    }

    @Test
    void clearsEveryLockedRefusalOfAHealthyGrid() {
        for (ModelDefinition.Switch device : grid.getDefinition().switches()) {
            Remedy remedy = findRemedy(device.normalPosition() == Position.OPEN ? CLOSE : OPEN, device.id());
            assertThat(remedy.clearsRefusal() || remedy.reasons().stream().allMatch(Reason::allowsOverride))
                    .as("%s", remedy)
                    .isTrue();
            if (remedy.clearsRefusal()) {
                grid.executePlan(remedy.plan());
                assertThat(grid.listAbnormalSwitches()).contains(device.id());
                grid.executeSteps(
                        remedy.plan().reversal().steps(),
                        remedy.plan().reversal().overrides());
                assertThat(grid.listAbnormalSwitches()).as(device.id()).isEmpty();
            }
        }
    }

    /** G -[A0]- -[A9]- with the earthing switch A8 ==== b1 -[B9]- b2, in the silent station B ==== -[C9]- -[C0]- H */
    private static SimulatedGrid createChain(boolean hasLoadInB) {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addSource("G", "g", "north")
                .addBreaker("A0", "g", "a1", Position.CLOSED)
                .addDisconnector("A9", "a1", "a2", Position.CLOSED)
                .addEarthingSwitch("A8", "a2", Position.OPEN)
                .selectStation("C")
                .addSource("H", "h", "north")
                .addBreaker("C0", "h", "c1", Position.CLOSED)
                .addDisconnector("C9", "c1", "c2", Position.CLOSED)
                .selectStation("B")
                .addDisconnector("B9", "b1", "b2", Position.CLOSED)
                .addLine("AB", "a2", "b1")
                .addLine("BC", "b2", "c2");
        SimulatedGrid chain = new SimulatedGrid((hasLoadInB ? network.addLoad("DB", "b2") : network).buildDefinition());
        chain.silenceStations(List.of("B"));
        return chain;
    }

    /** N - tie with T8 -[T9]- -[T0]- bus with B8 -[M0, open]- island with the load D, and G and H behind G0 and H0 */
    private static SimulatedGrid createIsland() {
        return new SimulatedGrid(new TestNetworkBuilder()
                .addSource("N", "tie", "north")
                .addEarthingSwitch("T8", "tie", Position.OPEN)
                .addDisconnector("T9", "tie", "bay", Position.CLOSED)
                .addBreaker("T0", "bay", "bus", Position.CLOSED)
                .addEarthingSwitch("B8", "bus", Position.OPEN)
                .addBreaker("M0", "bus", "island", Position.OPEN)
                .addLoad("D", "island")
                .addBreaker("G0", "island", "g", Position.CLOSED)
                .addSource("G", "g")
                .addBreaker("H0", "island", "h", Position.CLOSED)
                .addSource("H", "h")
                .buildDefinition());
    }

    private Remedy findRemedy(Action action, String device) {
        return RemedyPlanner.findRemedy(grid.getState(), new RemedyRequest(device, action, false));
    }

    /** Runs the remedy of a refused command, and returns the devices of its steps. */
    private List<String> clearRefusal(Action action, String device) {
        Remedy remedy = findRemedy(action, device);
        assertThat(remedy.clearsRefusal()).as("%s", remedy).isTrue();
        grid.executePlan(remedy.plan());
        return remedy.plan().steps().stream().map(ScheduleStep::device).toList();
    }
}
