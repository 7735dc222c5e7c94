package io.interlock.core.planning.supply;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static io.interlock.core.planning.testing.OutageTrial.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.api.schedule.SupplyPlan.PlannedOrder;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.api.schedule.SupplyPlan.UnsuppliedLoads;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.testing.OrderRunner;
import io.interlock.core.planning.testing.RestorationTrial;
import io.interlock.core.planning.testing.SimulatedGrid;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four stations, each with a load on its busbar. S has an earthing switch.
 *
 * <pre>
 * GA - a -[A0]- ==== AB ==== -[B0]- b -[B1]- ==== BC ==== -[C0, synchro-check]- c - GC
 *                                   b -[B2]- ==== BS ==== s
 * </pre>
 */
class SupplyPlannerTest {
    private final SimulatedGrid grid = createGrid(CLOSED);

    @Test
    void usesTrippedEquipmentOnlyAfterItsRelease() {
        grid.tripBreakers("A0", "B0", "C0");
        SupplyPlan plan = planGrid();
        assertThat(plan.orders()).isEmpty();
        assertThat(plan.notes().getFirst()).contains("topology only", "loading");
        assertThat(plan.unsupplied()).extracting(UnsuppliedLoads::cause).containsOnly(Cause.TRIPPED);
        assertThat(plan.releaseCandidates()).containsExactly("C0");

        grid.releaseSwitches(List.of("A0", "B0"));
        assertThat(executePlan(planGrid())).containsExactly("A0", "B1", "B0");
        assertThat(grid.listLiveLoads()).hasSize(4);
        assertThat(grid.isLive("bc1"))
                .as("the line whose breaker C0 is not released")
                .isFalse();

        grid.tripBreakers("A0");
        assertThat(planGrid().orders()).as("after a second trip").isEmpty();
    }

    @Test
    void leavesOffWhatAnOperatorSwitchedOff() {
        grid.switchOff("B2");
        assertThat(planGrid().unsupplied()).singleElement().satisfies(group -> {
            assertThat(group.cause()).isEqualTo(Cause.SWITCHED_OFF);
            assertThat(group.message()).contains("B2", "opened by alice");
        });
        grid.releaseSwitches(List.of("B2"));
        assertThat(executePlan(planGrid())).containsExactly("B2");
    }

    @Test
    void separatesASilentStationThenEnergizesAndSynchronizes() {
        tripAndRelease("A0", "C0");
        grid.silenceStations(List.of("S"));
        SupplyPlan plan = planGrid();
        assertThat(plan.orders())
                .extracting(
                        PlannedOrder::purpose,
                        PlannedOrder::station,
                        PlannedOrder::waitsFor,
                        PlannedOrder::restoredLoads)
                .containsExactly(
                        tuple(Purpose.SECTIONALIZE, "B", List.of(), List.of()),
                        tuple(Purpose.ENERGIZE, "A", List.of(1), List.of("DB")),
                        tuple(Purpose.SYNCHRONIZE, "C", List.of(2), List.of()));
        assertThat(plan.unsupplied())
                .extracting(UnsuppliedLoads::cause, UnsuppliedLoads::element, UnsuppliedLoads::loads)
                .containsExactly(tuple(Cause.UNKNOWN_READING, "S", List.of("DS")));
        assertThat(executePlan(plan)).containsExactly("B2", "A0", "C0");
        assertThat(planGrid().orders()).isEmpty();
    }

    @Test
    void respectsAndNamesTags() {
        tripAndRelease("A0", "C0");
        Tag hold = grid.addTag(TagKind.HOLD, "s");
        grid.addTag(TagKind.DO_NOT_OPERATE, "A0");
        SupplyPlan plan = planGrid();
        assertThat(executePlan(plan)).containsExactly("B2", "C0");
        assertThat(plan.unsupplied()).extracting(UnsuppliedLoads::element).containsExactly(hold.id());
        assertThat(plan.unsupplied().getFirst().message()).contains("carol", "crew on site", "line BS");
        assertThat(listIds(plan.undone(), PlanNote.Kind.ISLANDS_REMAIN)).containsExactly("a");
    }

    @Test
    void reliesOnNoDeviceWithAnOutstandingPermit() {
        tripAndRelease("B0", "B1", "B2", "C0");
        Stream.of("B0", "B2").forEach(device -> grid.getInterlock().requestPermit("bob", device, Action.CLOSE));
        SupplyPlan plan = planGrid();
        assertThat(listDevices(plan)).doesNotContain("B0", "B2");
        assertThat(plan.unsupplied())
                .extracting(UnsuppliedLoads::cause, UnsuppliedLoads::element)
                .contains(tuple(Cause.PERMIT, "B2"));
    }

    /** G0 could load the disconnector F9 while it moves, and the breaker F0 between them is tagged. */
    @Test
    void plansNoStepThatACommandInDoubtRefuses() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addLoad("E", "g")
                .addBreaker("G0", "g", "bus", CLOSED)
                .addLoad("D", "bus")
                .addBreaker("F0", "bus", "bay", CLOSED)
                .addDisconnector("F9", "bay", "feeder", CLOSED)
                .addLoad("F", "feeder")
                .buildDefinition());
        station.tripBreakers("G0");
        station.releaseSwitches(List.of("G0"));
        station.addTag(TagKind.DO_NOT_OPERATE, "F0");
        station.getInterlock().requestAndDispatch("F9", Action.OPEN);
        SupplyRequest request = new SupplyRequest("D", null);
        assertThat(listDevices(SupplyPlanner.createPlan(station.getState(), request)))
                .containsExactly("G0");

        station.getInterlock().advanceTime(60_000);

        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), request);
        assertThat(plan.orders()).isEmpty();
        assertThat(plan.unsupplied())
                .singleElement()
                .satisfies(group -> assertThat(group.message()).contains("F9"));
    }

    /** G - g -(G0)- bus with load D -(S0)- ==== s, in the silent station S with load DS -(S1)- source GS; U0 may join g to bus */
    @Test
    void namesALoadThatLosesOneOfTwoUncertainPaths() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addLoad("E", "g")
                .addBreaker("G0", "g", "bus", CLOSED)
                .addBreaker("U0", "g", "bus", CLOSED)
                .addLoad("D", "bus")
                .addBreaker("S0", "bus", "near", CLOSED)
                .selectStation("S")
                .addLoad("DS", "s")
                .addBreaker("S1", "s", "gs", OPEN)
                .addSource("GS", "gs")
                .addLine("L", "near", "s")
                .buildDefinition());
        station.tripBreakers("G0");
        station.releaseSwitches(List.of("G0"));
        station.getInterlock().changePoint("U0", PointValue.BAD_QUALITY);
        station.silenceStations(List.of("S"));

        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), new SupplyRequest(null, null));

        assertThat(listDevices(plan)).containsExactly("S0", "G0");
        assertThat(listIds(plan.sideEffects(), PlanNote.Kind.LOAD_LOST)).containsExactly("DS");
    }

    /** The load has a disconnector to each of two lines, and the one that it normally uses is held. */
    @Test
    void transfersALoadThroughANormallyOpenDisconnector() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addLoad("E", "g")
                .addBreaker("A0", "g", "a", CLOSED)
                .addBreaker("B0", "g", "b", CLOSED)
                .addDisconnector("A9", "a", "bus", CLOSED)
                .addDisconnector("B9", "b", "bus", OPEN)
                .addLoad("D", "bus")
                .buildDefinition());
        station.tripBreakers("A0", "B0");
        station.releaseSwitches(List.of("A0", "B0"));
        station.addTag(TagKind.HOLD, "a");

        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(station, plan, 1);

        assertThat(listDevices(plan)).containsExactly("A9", "B9", "B0");
        assertThat(listIds(plan.sideEffects(), PlanNote.Kind.NORMALLY_OPEN_CLOSED))
                .containsExactly("B9");
    }

    @Test
    void closesANormallyOpenTieOnlyAsTheLastResort() {
        SimulatedGrid withTie = createGrid(OPEN);
        withTie.tripBreakers("A0", "B0");
        SupplyPlan plan = SupplyPlanner.createPlan(withTie.getState(), new SupplyRequest(null, null));
        assertThat(listIds(plan.sideEffects(), PlanNote.Kind.NORMALLY_OPEN_CLOSED))
                .containsExactly("C0");
        withTie.releaseSwitches(List.of("A0", "B0"));
        assertThat(listDevices(SupplyPlanner.createPlan(withTie.getState(), new SupplyRequest(null, null))))
                .containsExactly("A0", "B0");
    }

    /** G - g -[G1]- -(G0)- bus with load D -(E0)- -[E9]- ==== L ==== far, in the silent station S with an earthing switch */
    @Test
    void unloadsTheDisconnectorThatIsolatesAPossibleEarth() {
        SimulatedGrid chain = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addDisconnector("G1", "g", "bay", CLOSED)
                .addBreaker("G0", "bay", "bus", CLOSED)
                .addLoad("D", "bus")
                .addBreaker("E0", "bus", "exit", CLOSED)
                .addDisconnector("E9", "exit", "near", CLOSED)
                .selectStation("S")
                .addEarthingSwitch("S8", "far", OPEN)
                .addSensor("V", "far")
                .addLine("L", "near", "far")
                .buildDefinition());
        Stream.of("G0", "G1").forEach(chain::switchOff);
        chain.releaseSwitches(List.of("G0", "G1"));
        chain.silenceStations(List.of("S"));
        SupplyPlan plan = SupplyPlanner.createPlan(chain.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(chain, plan, 1);
        assertThat(listDevices(plan)).containsExactly("E0", "E9", "G1", "G0");
    }

    /** The load's selector T1 on bus1 is in travel, so its supply must come through T2 from bus2, which only L2 can feed. */
    @Test
    void energizesABusbarBeforeJoiningItToAnUncertainVoltage() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("L0", "g", "line", CLOSED)
                .addDisconnector("L1", "line", "bus1", CLOSED)
                .addDisconnector("L2", "line", "bus2", OPEN)
                .addDisconnector("T1", "bus1", "bay", CLOSED)
                .addDisconnector("T2", "bus2", "bay", OPEN)
                .addBreaker("T0", "bay", "load", CLOSED)
                .addLoad("D", "load")
                .addSensor("V", "bus2")
                .buildDefinition());
        station.tripBreakers("T0");
        station.releaseSwitches(List.of("T0"));
        station.getInterlock().changePoint("T1", PointValue.INTERMEDIATE);
        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(station, plan, 1);
        assertThat(listDevices(plan)).containsExactly("L2", "T2", "T0");
    }

    /** The coupler C0 is in travel, so the line must reach bus2 through its second selector, behind its closed breaker. */
    @Test
    void closesASelectorBehindAClosedBreakerWhileItIsDead() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "line", CLOSED)
                .addBreaker("L0", "line", "bay", CLOSED)
                .addDisconnector("L1", "bay", "bus1", CLOSED)
                .addDisconnector("L2", "bay", "bus2", OPEN)
                .addBreaker("C0", "bus1", "bus2", CLOSED)
                .addLoad("D", "bus2")
                .addLoad("E", "g")
                .addSensor("V", "bus2")
                .buildDefinition());

        assertThat(restoreWithUnknownSwitch(station, "G0", "C0")).containsExactly("L2", "G0");
    }

    /** If U0 is closed, G0 energizes the load, and T0 could then not close without synchronizing. */
    @Test
    void isolatesAnUnknownBreakerThatIsParallelToTheRoute() {
        SimulatedGrid station = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bus", CLOSED)
                .addDisconnector("U1", "bus", "bay", CLOSED)
                .addBreaker("U0", "bay", "u", CLOSED)
                .addLine("U", "u", "load")
                .addBreaker("T0", "bus", "t", OPEN)
                .addLine("T", "t", "load")
                .addLoad("D", "load")
                .addLoad("E", "g")
                .addSensor("V", "load")
                .buildDefinition());
        station.releaseSwitches(List.of("T0"));

        assertThat(restoreWithUnknownSwitch(station, "G0", "U0")).containsExactly("U1", "G0", "T0");
    }

    /** G - g -(G0)- bus with load D -[H9]- held -(H0)- ==== L ==== far, in the silent station S with a sensor */
    @Test
    void removesAPossibleVoltageFromTheBlockedSideOfADisconnector() {
        SimulatedGrid chain = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bus", CLOSED)
                .addLoad("D", "bus")
                .addDisconnector("H9", "bus", "held", CLOSED)
                .addBreaker("H0", "held", "near", CLOSED)
                .selectStation("S")
                .addSensor("V", "far")
                .addLine("L", "near", "far")
                .buildDefinition());
        chain.tripBreakers("G0");
        chain.releaseSwitches(List.of("G0"));
        chain.addTag(TagKind.HOLD, "held");
        chain.silenceStations(List.of("S"));

        SupplyPlan plan = SupplyPlanner.createPlan(chain.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(chain, plan, 1);

        assertThat(listDevices(plan)).containsExactly("H0", "H9", "G0");
    }

    @Test
    void limitsAPlanToALoadOrAStation() {
        tripAndRelease("B0", "B1", "B2", "C0");
        SupplyPlan forLoad = SupplyPlanner.createPlan(grid.getState(), new SupplyRequest("DB", null));
        SupplyPlan forStation = SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, "S"));
        assertThat(listDevices(forLoad)).containsExactly("B0");
        assertThat(listDevices(forStation)).containsExactly("B0", "B2");
        assertThat(listIds(forStation.sideEffects(), PlanNote.Kind.LOAD_RESTORED))
                .containsExactly("DB");
        assertThatThrownBy(() -> SupplyPlanner.createPlan(grid.getState(), new SupplyRequest("B", null)))
                .hasMessage("There is no load 'B'");
        assertThatThrownBy(() -> SupplyPlanner.createPlan(grid.getState(), new SupplyRequest("DB", "B")))
                .hasMessageContaining("both a load and a station");
    }

    @Test
    void restoresWhatAnIndependentSearchFindsAfterAStorm() {
        int restorableCount = 0;
        int missedCount = 0;
        for (int seed = 1; seed <= 6; seed++) {
            RestorationTrial trial = new RestorationTrial(GridGenerator.generate(80, seed), seed);
            RestorationTrial.Result result = trial.executePlans(trial.createPlan());
            assertThat(result.lostCount()).isZero();
            restorableCount += result.restorableCount();
            missedCount += result.missedCount();
        }
        assertThat(restorableCount).isGreaterThan(500);
        assertThat(missedCount).isLessThanOrEqualTo(restorableCount / 100);
    }

    @Test
    void restoresAGridWithFarmsAfterAStorm() {
        for (int seed = 1; seed <= 3; seed++) {
            RestorationTrial trial =
                    new RestorationTrial(StormEquipment.addToModel(GridGenerator.generate(80, seed)), seed);

            RestorationTrial.Result result = trial.executePlans(trial.createPlan());

            assertThat(result.restorableCount()).isGreaterThan(50);
            assertThat(result.missedCount()).isLessThanOrEqualTo(1);
        }
    }

    /** G - g -(G0)- bus with load D -(W0)- grid-following source W */
    @ParameterizedTest
    @CsvSource({"true, G0", "false, W0 G0"})
    void disconnectsAFarmOnlyIfNoSensorProvesThatItHasStopped(boolean hasSensor, String expectedDevices) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addSource("G", "g")
                .addLoad("E", "g")
                .addBreaker("G0", "g", "bus", CLOSED)
                .addLoad("D", "bus")
                .addBreaker("W0", "bus", "w", CLOSED)
                .addFollowingSource("W", "w");
        SimulatedGrid station =
                new SimulatedGrid((hasSensor ? builder.addSensor("V", "bus") : builder).buildDefinition());
        station.tripBreakers("G0");
        station.releaseSwitches(List.of("G0"));
        station.getInterlock().advanceTime(5_000);

        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(station, plan, 1);

        assertThat(listDevices(plan)).containsExactly(expectedDevices.split(" "));
        assertThat(station.listLiveLoads()).contains("D");
    }

    @Test
    void ordersOpeningsThatCouldTogetherSeparateAHoldFromItsEarth() {
        // In this storm, two stations open breakers of one held area behind silent stations. Running a plan asserts
        // that no step is refused.
        RestorationTrial trial = new RestorationTrial(GridGenerator.generate(420, 7), 24);

        assertThat(trial.executePlans(trial.createPlan()).missedCount()).isZero();
    }

    @Test
    void closesNoBypassAroundAnUnloadedUnknownDisconnector() {
        // In this storm, the bypass of S209.400.D3A.Q2 would be a whole ring, on the only route to 71 loads.
        RestorationTrial trial = new RestorationTrial(GridGenerator.generate(420, 7), 36);

        assertThat(trial.executePlans(trial.createPlan()).missedCount()).isZero();
    }

    private static List<String> restoreWithUnknownSwitch(SimulatedGrid station, String tripped, String unknown) {
        station.tripBreakers(tripped);
        station.releaseSwitches(List.of(tripped));
        station.getInterlock().changePoint(unknown, PointValue.BAD_QUALITY);
        SupplyPlan plan = SupplyPlanner.createPlan(station.getState(), new SupplyRequest(null, null));
        OrderRunner.runOrders(station, plan, 1);
        return listDevices(plan);
    }

    private static SimulatedGrid createGrid(Position normalPositionOfC0) {
        return new SimulatedGrid(new TestNetworkBuilder()
                .addSource("GA", "a")
                .addLoad("DA", "a")
                .addBreaker("A0", "a", "ab1", CLOSED)
                .selectStation("B")
                .addLoad("DB", "b")
                .addBreaker("B0", "b", "ab2", CLOSED)
                .addBreaker("B1", "b", "bc1", CLOSED)
                .addBreaker("B2", "b", "bs1", CLOSED)
                .selectStation("C")
                .addSource("GC", "c")
                .addLoad("DC", "c")
                .addSynchroCheckBreaker("C0", "c", "bc2", normalPositionOfC0)
                .selectStation("S")
                .addLoad("DS", "s")
                .addEarthingSwitch("S8", "s", OPEN)
                .addLine("AB", "ab1", "ab2")
                .addLine("BC", "bc1", "bc2")
                .addLine("BS", "bs1", "s")
                .buildDefinition());
    }

    private void tripAndRelease(String... breakers) {
        grid.tripBreakers(breakers);
        grid.releaseSwitches(List.of(breakers));
    }

    @Test
    void plansTheSameWithDeferredChecks() {
        RestorationTrial trial = new RestorationTrial(GridGenerator.generate(60, 2), 3);
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            assertThat(trial.createPlan(executor)).isEqualTo(trial.createPlan());
        }
    }

    /** The breakers' addresses are unverified, which the planner does not foresee. */
    @Test
    void plansAgainIfADeferredCheckFails() {
        tripAndRelease("B2");
        StationSetup setup =
                new StationSetup("B", true, false, null, new TreeMap<>(Map.of("B0", 1L, "B1", 2L, "B2", 3L)));
        grid.getInterlock().getDecider().decideReport(new EntryContent.Setups("g1", List.of(setup), List.of()));
        SupplyPlan plan = SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null), Runnable::run);
        assertThat(plan).isEqualTo(planGrid());
        assertThat(plan.orders()).isEmpty();
        assertThat(plan.unsupplied())
                .singleElement()
                .extracting(UnsuppliedLoads::message)
                .asString()
                .contains("unverified");
    }

    /**
     * P and Q are live only through the silent station S. Each has a dead feeder with a load and a wind farm. The four bits of
     * each feeder in {@code variant} add a sensor at its busbar and at its farm, make the farm's breaker unknown, and trip the load's.
     */
    @ParameterizedTest
    @ValueSource(ints = {0x34, 0x3c, 0x45, 0x4f, 0xac, 0xc5, 0xcc})
    void ordersTheClosesBesideAFarmWithAnUnknownBreaker(int variant) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .selectStation("S")
                .addSource("G", "g")
                .addBreaker("G0", "g", "s", CLOSED)
                .selectStation("P")
                .addSensor("VP", "P.bus")
                .addLoad("DP", "P.bus")
                .addLine("SP", "s", "P.bus")
                .selectStation("Q")
                .addLine("PQ", "P.bus", "Q.bus");
        Map<String, Integer> bitsByStation = new TreeMap<>(Map.of("P", variant, "Q", variant >> 4));
        bitsByStation.forEach((id, bits) -> {
            builder.selectStation(id)
                    .addBreaker(id + "0", id + ".bus", id + ".feeder", CLOSED)
                    .addBreaker(id + "W", id + ".feeder", id + ".farm", CLOSED)
                    .addFollowingSource("W" + id, id + ".farm")
                    .addBreaker(id + "F", id + ".feeder", id + ".load", CLOSED)
                    .addLoad("F" + id, id + ".load");
            if ((bits & 1) != 0) {
                builder.addSensor("V1" + id, id + ".feeder");
            }
            if ((bits & 2) != 0) {
                builder.addSensor("V2" + id, id + ".farm");
            }
        });
        SimulatedGrid island = new SimulatedGrid(builder.buildDefinition());
        bitsByStation.forEach((id, bits) -> {
            List<String> tripped = (bits & 8) != 0 ? List.of(id + "0", id + "F") : List.of(id + "0");
            island.tripBreakers(tripped.toArray(String[]::new));
            island.releaseSwitches(tripped);
            if ((bits & 4) != 0) {
                island.getInterlock().changePoint(id + "W", PointValue.BAD_QUALITY);
            }
        });
        island.silenceStations(List.of("S"));
        island.getInterlock().advanceTime(3_000, "S");
        OrderRunner.runOrders(
                island, SupplyPlanner.createPlan(island.getState(), new SupplyRequest(null, null)), variant);
        assertThat(island.listLiveLoads()).contains("FP", "FQ");
    }

    private SupplyPlan planGrid() {
        return SupplyPlanner.createPlan(grid.getState(), new SupplyRequest(null, null));
    }

    private List<String> executePlan(SupplyPlan plan) {
        OrderRunner.runOrders(grid, plan, 1);
        return listDevices(plan);
    }

    private static List<String> listDevices(SupplyPlan plan) {
        return plan.orders().stream()
                .flatMap(order -> order.steps().stream())
                .map(ScheduleStep::device)
                .toList();
    }
}
