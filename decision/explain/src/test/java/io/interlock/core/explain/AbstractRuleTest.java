package io.interlock.core.explain;

import static io.interlock.core.api.ReasonCode.ALREADY_IN_POSITION;
import static io.interlock.core.api.ReasonCode.DEVICE_RESERVED;
import static io.interlock.core.api.ReasonCode.DISCONNECTOR_CHARGING;
import static io.interlock.core.api.ReasonCode.DISCONNECTOR_IN_TRAVEL;
import static io.interlock.core.api.ReasonCode.DISCONNECTOR_UNDER_LOAD;
import static io.interlock.core.api.ReasonCode.EARTH_BOUNDARY_LOAD;
import static io.interlock.core.api.ReasonCode.EARTH_ENERGIZED;
import static io.interlock.core.api.ReasonCode.EARTH_NOT_ISOLATED;
import static io.interlock.core.api.ReasonCode.EARTH_SPREAD;
import static io.interlock.core.api.ReasonCode.ENERGIZE_EARTHED;
import static io.interlock.core.api.ReasonCode.LOAD_INTERRUPTION;
import static io.interlock.core.api.ReasonCode.NETWORK_SPLIT;
import static io.interlock.core.api.ReasonCode.PERMIT_CONFLICT;
import static io.interlock.core.api.ReasonCode.POSITION_UNKNOWN;
import static io.interlock.core.api.ReasonCode.UNDEFINED_AREA;
import static io.interlock.core.api.ReasonCode.UNPROVEN_ISLAND;
import static io.interlock.core.api.ReasonCode.UNSYNCHRONIZED_PARALLEL;
import static io.interlock.core.api.ReasonCode.VOLTAGE_PRESENT;
import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static io.interlock.oracle.TestCommand.closeDevice;
import static io.interlock.oracle.TestCommand.openDevice;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.oracle.TestCommand;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The rule examples that both the oracle and the evaluator must pass. In diagrams, [B] is a breaker, /Q/ a disconnector,
 * (E) an earthing switch, === a line, OO a transformer, G a source, D a load and V a voltage sensor.
 */
abstract class AbstractRuleTest {
    private final TestNetworkBuilder builder = new TestNetworkBuilder();
    private Scenario scenario;

    abstract Set<ReasonCode> checkCommand(Scenario scenario, TestCommand command);

    /** Returns the codes for a command that violates the LOCKED {@code rule} and also endangers a permit. */
    abstract ReasonCode[] listCodesWithConflict(ReasonCode rule);

    @Test
    void earthsATappedLineOnlyIfEveryEndIsCertainlyIsolated() {
        scenario = ExampleNetworks.createTappedLine();
        assertCodes(closeDevice("E"));
        scenario.setReading("Q3", Reading.CLOSED);
        assertCodes(closeDevice("E"), EARTH_NOT_ISOLATED);
        scenario.setReading("Q3", Reading.STALE);
        assertCodes(closeDevice("E"), EARTH_NOT_ISOLATED);
        scenario.setReading("B3", Reading.STALE);
        assertCodes(closeDevice("E"), EARTH_NOT_ISOLATED, EARTH_ENERGIZED);
    }

    @Test
    void keepsAnEarthedLineIsolated() {
        scenario = ExampleNetworks.createTappedLine().setReading("E", Reading.CLOSED);
        assertCodes(closeDevice("B1"));
        assertCodes(closeDevice("Q1"), EARTH_NOT_ISOLATED);
        assertCodes(closeDevice("Q2"), EARTH_NOT_ISOLATED);
        scenario.setReading("Q1", Reading.CLOSED);
        assertCodes(closeDevice("B1"), ENERGIZE_EARTHED);
    }

    @Test
    void refusesTheSecondOfEarthingAndReconnecting() {
        scenario = ExampleNetworks.createTappedLine().addPermit(closeDevice("E"));
        assertCodes(closeDevice("Q3"), listCodesWithConflict(EARTH_NOT_ISOLATED));
        scenario = ExampleNetworks.createTappedLine().addPermit(closeDevice("Q3"));
        assertCodes(closeDevice("E"), listCodesWithConflict(EARTH_NOT_ISOLATED));
    }

    @Test
    void treatsALiveOrUnknownSensorAsASource() {
        for (Reading reading : Set.of(Reading.LIVE, Reading.BAD_QUALITY)) {
            scenario = ExampleNetworks.createTappedLine().setReading("V", reading);
            assertCodes(closeDevice("E"), VOLTAGE_PRESENT, EARTH_ENERGIZED, EARTH_NOT_ISOLATED);
        }
    }

    @Test
    void protectsAPermitThatABadReadingMadePossiblyUnsafe() {
        scenario = ExampleNetworks.createTappedLine()
                .addPermit(closeDevice("E"), Phase.DISPATCHED)
                .setMode(ENERGIZE_EARTHED, RuleMode.DO_NOT_CHECK);
        scenario.setReading("Q1", Reading.STALE)
                .setReading("V", Reading.STALE)
                .setMode(UNSYNCHRONIZED_PARALLEL, RuleMode.DO_NOT_CHECK);
        assertCodes(closeDevice("B1"), listCodesWithConflict(DISCONNECTOR_IN_TRAVEL));
        assertCodes(closeDevice("B3"));
    }

    @Test
    void refusesForTheStateOfTheDeviceItself() {
        scenario =
                ExampleNetworks.createTappedLine().addPermit(closeDevice("B1")).setReading("B2", Reading.FAULTY);
        assertCodes(closeDevice("B1"), DEVICE_RESERVED);
        assertCodes(openDevice("B3"), ALREADY_IN_POSITION);
        assertCodes(closeDevice("B2"), POSITION_UNKNOWN);
        assertCodes(openDevice("B2"));
    }

    // G --[B]-- hv OO lv --(E)
    @Test
    void looksForAnEarthThroughATransformer() {
        buildScenario(builder.addSource("G", "bus")
                .addBreaker("B", "bus", "hv", OPEN)
                .addTransformer("T", "hv", "lv")
                .addEarthingSwitch("E", "lv", CLOSED));
        assertCodes(closeDevice("B"), ENERGIZE_EARTHED);
    }

    // G --/Q/-- feeder --+-- D
    //                   (E)
    @Test
    void appliesTheBoundaryRuleToAnInseparableLoad() {
        buildScenario(builder.addSource("G", "bus")
                .addDisconnector("Q", "bus", "feeder", OPEN)
                .addLoad("D", "feeder")
                .addEarthingSwitch("E", "feeder", OPEN));
        assertCodes(closeDevice("E"), EARTH_BOUNDARY_LOAD);
    }

    @Test
    void refusesTheSecondOfTwoTiesBetweenIslands() {
        scenario = ExampleNetworks.createTie(null);
        assertCodes(closeDevice("B2"));
        scenario.addPermit(closeDevice("B1"));
        assertCodes(closeDevice("B2"), listCodesWithConflict(UNSYNCHRONIZED_PARALLEL));
    }

    @Test
    void acceptsSynchronizingOnlyOnASynchroCheckBreaker() {
        scenario = ExampleNetworks.createTie(null).setReading("B1", Reading.CLOSED);
        assertCodes(closeDevice("B2"), UNSYNCHRONIZED_PARALLEL);
        assertCodes(new TestCommand("B2", true, true));
        scenario = ExampleNetworks.createTie(null).setReading("B2", Reading.CLOSED);
        assertCodes(new TestCommand("B1", true, true), UNSYNCHRONIZED_PARALLEL);
    }

    @Test
    void treatsInfeedsOfOneExternalNetworkAsSynchronous() {
        scenario = ExampleNetworks.createTie("north").setReading("B1", Reading.CLOSED);
        assertCodes(closeDevice("B2"));
        scenario.setReading("B2", Reading.CLOSED);
        assertCodes(openDevice("B2"));
    }

    @Test
    void reportsASplitOnlyIfItHoldsForEveryUnknownReading() {
        scenario =
                ExampleNetworks.createTie(null).setReading("B1", Reading.CLOSED).setReading("B2", Reading.CLOSED);
        assertCodes(openDevice("B2"), NETWORK_SPLIT);
        scenario.setReading("B1", Reading.STALE);
        assertCodes(openDevice("B2"));
    }

    //             +--[X]--+
    // G1 --[U1]-- a       b --[U2]-- G2
    //             +--[B]--+
    @Test
    void findsADangerThatExistsOnlyInAMixedWorld() {
        buildScenario(builder.addSource("G1", "g1")
                .addSource("G2", "g2")
                .addBreaker("U1", "g1", "a", CLOSED)
                .addBreaker("U2", "g2", "b", CLOSED)
                .addBreaker("X", "a", "b", CLOSED)
                .addBreaker("B", "a", "b", OPEN));
        scenario.setReading("U1", Reading.STALE).setReading("U2", Reading.STALE).setReading("X", Reading.STALE);
        assertCodes(closeDevice("B"), UNSYNCHRONIZED_PARALLEL);
    }

    //            +--[U1]-- a
    // G --[U0]-- c        [B]
    //            +--[U2]-- b
    @Test
    void permitsACloseWhoseSidesCanOnlyBeSuppliedThroughOneNode() {
        buildScenario(builder.addSource("G", "g")
                .addBreaker("U0", "g", "c", CLOSED)
                .addBreaker("U1", "c", "a", CLOSED)
                .addBreaker("U2", "c", "b", CLOSED)
                .addBreaker("B", "a", "b", OPEN));
        scenario.setReading("U0", Reading.STALE).setReading("U1", Reading.STALE).setReading("U2", Reading.STALE);
        assertCodes(closeDevice("B"));
    }

    // G1 --[B]-- bus --+-- G2      G1 and G2 belong to one external network.
    //                 (E)
    @Test
    void excusesAnUnknownEarthOnAnEvidentlyLiveSide() {
        buildScenario(builder.addSource("G1", "g1", "north")
                .addSource("G2", "bus", "north")
                .addBreaker("B", "g1", "bus", OPEN)
                .addEarthingSwitch("E", "bus", OPEN));
        scenario.setReading("E", Reading.STALE);
        assertCodes(closeDevice("B"));
        scenario.setReading("E", Reading.CLOSED);
        assertCodes(closeDevice("B"), ENERGIZE_EARTHED);
    }

    @Test
    void transfersABayOnlyOverAClosedCoupler() {
        scenario = ExampleNetworks.createDoubleBusbar();
        assertCodes(closeDevice("Q2"));
        assertCodes(openDevice("Q1"), DISCONNECTOR_UNDER_LOAD);
        scenario.setReading("BC", Reading.BAD_QUALITY);
        assertCodes(closeDevice("Q2"), DISCONNECTOR_UNDER_LOAD);
    }

    @Test
    void keepsTheCouplerClosedWhileAPermitReliesOnIt() {
        scenario = ExampleNetworks.createDoubleBusbar().addPermit(closeDevice("Q2"));
        assertCodes(openDevice("BC"), LOAD_INTERRUPTION);
        scenario.addPermit(closeDevice("Q2"), Phase.DISPATCHED);
        assertCodes(openDevice("BC"), LOAD_INTERRUPTION, PERMIT_CONFLICT);
    }

    @Test
    void doesNotLoadADisconnectorInTravel() {
        scenario = ExampleNetworks.createDoubleBusbar().setReading("B", Reading.OPEN);
        assertCodes(closeDevice("B"));
        scenario.setReading("Q1", Reading.INTERMEDIATE);
        assertCodes(closeDevice("B"), DISCONNECTOR_IN_TRAVEL);
    }

    // G -- bus --/Q/-- a === b --[B]-- bus
    @Test
    void distinguishesChargingCurrentFromLoopCurrent() {
        buildScenario(builder.addSource("G", "bus")
                .addDisconnector("Q", "bus", "a", OPEN)
                .addLine("L", "a", "b")
                .addBreaker("B", "b", "bus", OPEN));
        assertCodes(closeDevice("Q"), DISCONNECTOR_CHARGING);
        scenario.setReading("B", Reading.CLOSED);
        assertCodes(closeDevice("Q"), DISCONNECTOR_UNDER_LOAD);
    }

    //     +--[B1]--+
    // G --+        +-- D
    //     +--[B2]--+
    @Test
    void countsOutstandingOpeningsButNotUnknownReadingsAgainstSupply() {
        buildScenario(builder.addSource("G", "a")
                .addLoad("D", "b")
                .addBreaker("B1", "a", "b", CLOSED)
                .addBreaker("B2", "a", "b", CLOSED));
        scenario.setReading("B1", Reading.STALE);
        assertCodes(openDevice("B2"));
        scenario.setReading("B1", Reading.CLOSED).addPermit(openDevice("B1"), Phase.DISPATCHED);
        assertCodes(openDevice("B2"), LOAD_INTERRUPTION);
        scenario.setMode(LOAD_INTERRUPTION, RuleMode.LOCKED);
        assertCodes(openDevice("B2"), listCodesWithConflict(LOAD_INTERRUPTION));
        scenario.setMode(LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK);
        assertCodes(openDevice("B2"));
    }

    //     +--[B1]--+
    // G --+        +-- D
    //     +--[B2]--+
    @Test
    void preemptsAnIssuedOpeningWhosePositionHasTurnedUnknown() {
        buildScenario(builder.addSource("G", "a")
                .addLoad("D", "b")
                .addBreaker("B1", "a", "b", CLOSED)
                .addBreaker("B2", "a", "b", CLOSED));
        scenario.setMode(LOAD_INTERRUPTION, RuleMode.LOCKED)
                .addPermit(openDevice("B1"))
                .setReading("B1", Reading.STALE)
                .setReading("B2", Reading.STALE);
        assertCodes(openDevice("B2"));
    }

    // (E)-- a --[B]-- b
    @Test
    void appliesTheOptionalRulesOnlyWhenEnabled() {
        buildScenario(builder.addEarthingSwitch("E", "a", CLOSED).addBreaker("B", "a", "b", OPEN));
        assertCodes(closeDevice("B"));
        scenario.setMode(EARTH_SPREAD, RuleMode.LOCKED).setMode(UNDEFINED_AREA, RuleMode.OVERRIDABLE);
        assertCodes(closeDevice("B"), EARTH_SPREAD);
        scenario.setReading("E", Reading.STALE);
        assertCodes(closeDevice("B"), EARTH_SPREAD, UNDEFINED_AREA);
    }

    // (E)-- a --[B]-- held ===== remote --/Q/-- G
    @Test
    void keepsTheEarthOfAHoldUnlessASourceCertainlyReachesIt() {
        buildScenario(builder.addEarthingSwitch("E", "a", CLOSED)
                .addBreaker("B", "a", "held", CLOSED)
                .addLine("L", "held", "remote")
                .addDisconnector("Q", "remote", "g", OPEN)
                .addSource("G", "g"));
        scenario.addHold("held");
        assertCodes(openDevice("B"), ReasonCode.TAGGED);
        scenario.setReading("Q", Reading.STALE);
        assertCodes(openDevice("B"), ReasonCode.TAGGED);
        scenario.setReading("Q", Reading.CLOSED);
        assertCodes(openDevice("B"));
        scenario.setReading("Q", Reading.OPEN).setReading("E", Reading.STALE);
        assertCodes(openDevice("B"));
    }

    // G --[B]-- a --/Q/-- b -- D      Q is in travel, and V at a still reads live.
    @Test
    void doesNotRelyOnALiveSensorForASynchronizingClose() {
        buildScenario(builder.addSource("G", "g")
                .addSynchroCheckBreaker("B", "g", "a", OPEN)
                .addSensor("V", "a")
                .addDisconnector("Q", "a", "b", CLOSED)
                .addLoad("D", "b"));
        scenario.setReading("V", Reading.LIVE).setReading("Q", Reading.INTERMEDIATE);
        assertCodes(new TestCommand("B", true, true), DISCONNECTOR_IN_TRAVEL);
        scenario.setReading("Q", Reading.CLOSED);
        assertCodes(new TestCommand("B", true, true));
    }

    // G -- a --/Q/-- b === c --[B]-- D
    @Test
    void letsAnOpeningReduceTheCurrentOfADisconnector() {
        buildScenario(builder.addSource("G", "a")
                .addDisconnector("Q", "a", "b", OPEN)
                .addLine("L", "b", "c")
                .addBreaker("B", "c", "d", CLOSED)
                .addLoad("D", "d"));
        scenario.setMode(LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK).addPermit(closeDevice("Q"), Phase.DISPATCHED);
        assertCodes(openDevice("B"));
    }

    // G -- g ==/X/==/P/== a --[B]-- (E), with X and P in parallel
    @Test
    void keepsADispatchedCloseFromRemovingTheIsolationOfAnEarth() {
        buildScenario(builder.addSource("G", "g")
                .addDisconnector("X", "g", "a", CLOSED)
                .addDisconnector("P", "g", "a", OPEN)
                .addBreaker("B", "a", "e", OPEN)
                .addEarthingSwitch("E", "e", CLOSED));

        assertConflictOnlyOnceDispatched(closeDevice("P"), openDevice("X"));
    }

    // G -- g ==[X]==[P]== a -- (E), with X and P in parallel
    @Test
    void keepsADispatchedCloseFromEnergizingAnUnknownEarth() {
        buildScenario(addParallelBreakers().addEarthingSwitch("E", "a", OPEN));
        scenario.setReading("E", Reading.BAD_QUALITY);

        assertConflictOnlyOnceDispatched(closeDevice("P"), openDevice("X"));
    }

    // G -- g ==[X]==[P]== a --/U/-- D, with X and P in parallel
    @Test
    void keepsADispatchedCloseFromReloadingATravelingDisconnector() {
        buildScenario(
                addParallelBreakers().addDisconnector("U", "a", "b", CLOSED).addLoad("D", "b"));
        scenario.setReading("U", Reading.INTERMEDIATE);

        assertConflictOnlyOnceDispatched(closeDevice("P"), openDevice("X"));
    }

    // G --[X]-- a --[B]-- b --/U/-- c --[P]-- D
    @Test
    void keepsADispatchedCloseFromLoadingADisconnectorThatHasSinceTurnedUnknown() {
        buildScenario(builder.addSource("G", "g")
                .addBreaker("X", "g", "a", OPEN)
                .addBreaker("B", "a", "b", CLOSED)
                .addDisconnector("U", "b", "c", CLOSED)
                .addBreaker("P", "c", "d", OPEN)
                .addLoad("D", "d"));

        scenario.addPermit(closeDevice("P")).setReading("U", Reading.STALE);
        assertCodes(closeDevice("X"));

        scenario.setReading("U", Reading.CLOSED)
                .addPermit(closeDevice("P"), Phase.DISPATCHED)
                .setReading("U", Reading.STALE);
        assertCodes(closeDevice("X"), PERMIT_CONFLICT);
    }

    // G -- g ==[X]==[P]== a -- V, (E), with X and P in parallel
    @Test
    void excusesNoUnknownEarthByALiveSensorWhoseSupplyIsBeingOpened() {
        buildScenario(addParallelBreakers().addEarthingSwitch("E", "a", OPEN).addSensor("V", "a"));
        scenario.setReading("E", Reading.BAD_QUALITY).setReading("V", Reading.LIVE);
        TestCommand synchronizing = new TestCommand("P", true, true);

        assertConflictOnlyOnceDispatched(synchronizing, openDevice("X"));

        scenario.removePermit(synchronizing);
        scenario.addPermit(openDevice("X"), Phase.DISPATCHED);
        assertCodes(synchronizing, ENERGIZE_EARTHED);
    }

    // G -- g ==[X]==[P]== a (V) --/U/-- D, with X and P in parallel
    @Test
    void protectsASynchronizingCloseWithLiveSensorsTakenAsUnknown() {
        buildScenario(addParallelBreakers()
                .addSensor("V", "a")
                .addDisconnector("U", "a", "b", CLOSED)
                .addLoad("D", "b"));
        scenario.setReading("U", Reading.INTERMEDIATE).setReading("V", Reading.LIVE);

        assertConflictOnlyOnceDispatched(new TestCommand("P", true, true), openDevice("X"));
    }

    @ParameterizedTest
    @EnumSource(names = {"DISPATCHED", "OVERDUE"})
    void refusesACloseBehindADispatchedDisconnectorWhoseInfeedHasTripped(Phase phase) {
        buildFeederBehindDisconnector();
        scenario.addPermit(closeDevice("Q9"), phase)
                .setReading("A", Reading.OPEN)
                .recordTrip("A");
        assertCodes(closeDevice("B"), PERMIT_CONFLICT);

        scenario.setReading("Q9", Reading.INTERMEDIATE);
        assertCodes(closeDevice("B"), listCodesWithConflict(DISCONNECTOR_IN_TRAVEL));
    }

    @Test
    void ignoresATripBeforeTheDispatchUnlessTheBreakerMayReclose() {
        buildFeederBehindDisconnector();
        scenario.setReading("A", Reading.OPEN).recordTrip("A").addPermit(closeDevice("Q9"), Phase.DISPATCHED);
        assertCodes(closeDevice("B"));

        scenario.setReclosing("A", true);
        assertCodes(closeDevice("B"), PERMIT_CONFLICT);
    }

    @Test
    void takesABreakerThatMayRecloseAsUncertainExceptForItsOwnCommands() {
        buildFeederBehindDisconnector();
        scenario.setReading("B", Reading.CLOSED).setReading("A", Reading.OPEN).setReclosing("A", true);
        assertCodes(closeDevice("Q9"), DISCONNECTOR_UNDER_LOAD);
        assertCodes(closeDevice("A"));
        assertCodes(openDevice("A"), ALREADY_IN_POSITION);

        scenario.setReclosing("A", false);
        assertCodes(closeDevice("Q9"));
    }

    @Test
    void takesABreakerThatMayRecloseAsItReadsForAnOpening() {
        buildFeederBehindDisconnector();
        scenario.setReading("Q9", Reading.CLOSED).setReading("B", Reading.CLOSED);
        assertCodes(openDevice("B"), LOAD_INTERRUPTION);

        scenario.setReading("A", Reading.OPEN).setReclosing("A", true);
        assertCodes(openDevice("B"));
    }

    // G -- a --/Q1/-- b -- D, with [X] and /Q2/ in series as the bypass of Q1
    @Test
    void keepsADisconnectorInTheBypassThatATrippedBreakerMayRestore() {
        buildScenario(builder.addSource("G", "a")
                .addDisconnector("Q1", "a", "b", OPEN)
                .addBreaker("X", "a", "m", CLOSED)
                .addDisconnector("Q2", "m", "b", CLOSED)
                .addLoad("D", "b"));
        scenario.setMode(DISCONNECTOR_IN_TRAVEL, RuleMode.DO_NOT_CHECK);
        scenario.addPermit(closeDevice("Q1"), Phase.DISPATCHED)
                .setReading("X", Reading.OPEN)
                .recordTrip("X");

        assertCodes(openDevice("Q2"), PERMIT_CONFLICT);
    }

    @Test
    void needsASensorOrASynchronizerToCloseOntoAGridFollowingSourceWithALoad() {
        buildWindStation();
        assertCodes(closeDevice("A"), UNPROVEN_ISLAND);
        assertCodes(new TestCommand("A", true, true));
        scenario.setReading("S", Reading.CLOSED);
        assertCodes(closeDevice("A"));
        scenario.setReading("V", Reading.LIVE);
        assertCodes(closeDevice("A"), UNSYNCHRONIZED_PARALLEL);
    }

    @Test
    void trustsNoSensorBehindARecentlyClosedSwitch() {
        buildWindStation();
        scenario.setReading("S", Reading.CLOSED).setRecentlyMoved("S", true);
        assertCodes(closeDevice("A"), UNPROVEN_ISLAND);
        scenario.setRecentlyMoved("S", false);
        assertCodes(closeDevice("A"));
    }

    @Test
    void waitsForAGridFollowingSourceWithoutALoadToStop() {
        buildWindStation();
        scenario.setReading("B", Reading.OPEN).setRecentlyMoved("B", true);
        assertCodes(closeDevice("A"), UNPROVEN_ISLAND);
        scenario.setRecentlyMoved("B", false);
        assertCodes(closeDevice("A"));
        scenario.setReading("B", Reading.BAD_QUALITY);
        assertCodes(closeDevice("A"), UNPROVEN_ISLAND);
    }

    @Test
    void ignoresAnUnknownSwitchThatWouldDisconnectTheGridFollowingSource() {
        buildWindStation();
        scenario.setReading("B", Reading.OPEN).setReading("W", Reading.BAD_QUALITY);
        assertCodes(closeDevice("A"));
    }

    @Test
    void protectsACloseFromAMovementInItsIsland() {
        buildWindStation();
        scenario.setReading("B", Reading.OPEN).addPermit(closeDevice("A"), Phase.DISPATCHED);
        assertCodes(closeDevice("B"), PERMIT_CONFLICT);
        assertCodes(openDevice("W"));
    }

    @Test
    void earthsBesideAGridFollowingSourceOnlyOnceThatIsIsolated() {
        buildWindStation();
        scenario.setReading("B", Reading.OPEN);
        assertCodes(closeDevice("E"), EARTH_ENERGIZED, EARTH_NOT_ISOLATED);
        scenario.setReading("W", Reading.OPEN);
        assertCodes(closeDevice("E"), EARTH_NOT_ISOLATED);
        scenario.setReading("QW", Reading.OPEN).setReading("QA", Reading.OPEN);
        assertCodes(closeDevice("E"));
    }

    @Test
    void countsNoGridFollowingSourceAsASupply() {
        buildWindStation();
        scenario.setReading("A", Reading.CLOSED);
        assertCodes(openDevice("A"), LOAD_INTERRUPTION);
        assertCodes(openDevice("W"));
    }

    /**
     * <pre>
     * G --/QA/--[A]-- bus (E) -+-[W]--/QW/-- F (grid-following)
     *                          +-(B)-- D
     *                          +-(S)-- V
     * </pre>
     */
    private void buildWindStation() {
        buildScenario(builder.addSource("G", "g")
                .addDisconnector("QA", "g", "bay", CLOSED)
                .addSynchroCheckBreaker("A", "bay", "bus", OPEN)
                .addEarthingSwitch("E", "bus", OPEN)
                .addBreaker("W", "bus", "w", CLOSED)
                .addDisconnector("QW", "w", "farm", CLOSED)
                .addFollowingSource("F", "farm")
                .addLoadBreakSwitch("B", "bus", "load", CLOSED)
                .addLoad("D", "load")
                .addLoadBreakSwitch("S", "bus", "spur", OPEN)
                .addSensor("V", "spur"));
    }

    // G -- g --[A]-- === --/Q9/-- bay --[B]-- D
    private void buildFeederBehindDisconnector() {
        buildScenario(builder.addSource("G", "g")
                .addBreaker("A", "g", "near", CLOSED)
                .addLine("L", "near", "far")
                .addDisconnector("Q9", "far", "bay", OPEN)
                .addBreaker("B", "bay", "bus", OPEN)
                .addLoad("D", "bus"));
    }

    private TestNetworkBuilder addParallelBreakers() {
        return builder.addSource("G", "g")
                .addBreaker("X", "g", "a", CLOSED)
                .addLine("L", "a", "end")
                .addSynchroCheckBreaker("P", "g", "end", OPEN);
    }

    private void assertConflictOnlyOnceDispatched(TestCommand permit, TestCommand command) {
        assertCodes(permit);
        scenario.addPermit(permit);
        assertCodes(command);
        scenario.addPermit(permit, Phase.DISPATCHED);
        assertCodes(command, PERMIT_CONFLICT);
    }

    private void buildScenario(TestNetworkBuilder network) {
        scenario = new Scenario(network.buildDefinition());
    }

    private void assertCodes(TestCommand command, ReasonCode... expected) {
        assertThat(checkCommand(scenario, command)).as("%s", command).containsExactlyInAnyOrder(expected);
    }
}
