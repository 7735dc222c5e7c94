package io.interlock.core.explain;

import static io.interlock.oracle.TestCommand.closeDevice;
import static io.interlock.oracle.TestCommand.openDevice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Certainty;
import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Reason.Conflict;
import io.interlock.core.api.Reason.PathElement;
import io.interlock.core.api.Reason.UnknownDevice;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.oracle.TestCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Covers what the oracle does not model: reason details, permit flags, portable earths, holds and mode scopes. */
class CommandEvaluatorTest {
    private Scenario scenario = ExampleNetworks.createTappedLine();

    @Test
    void namesTheUnknownDeviceItsAgeAndThePath() {
        scenario.setReading("Q3", Reading.STALE).setReading("B2", Reading.STALE);
        CommandEvaluator checker = new CommandEvaluator(scenario.getState(), RuleModes.DEFAULTS, point -> 3_240);
        Reason reason =
                checker.checkCommand(toCommand(closeDevice("E"))).reasons().getFirst();
        assertThat(reason.message())
                .isEqualTo("Cannot close earthing switch E at Ashby: disconnector Q3 at Crewe may be closed"
                        + " (no report for 3.2 s), in which case no open disconnector separates it from source G3 at Crewe;"
                        + " have the silent station's link restored.");
        assertThat(reason.certainty()).isEqualTo(Certainty.POSSIBLE);
        assertThat(reason.dependsOnUnknown()).isTrue();
        assertThat(reason.unknownDevices()).containsExactly(new UnknownDevice("Q3", "C", Reading.STALE, 3_240L));
        assertThat(reason.path()).extracting(PathElement::id).containsExactly("L17", "Q3", "B3", "G3");
    }

    /** The bypass of Q1 leads through Q3, whose permit cannot open it, or through the traveling Q2 beside it. */
    @Test
    void decidesABypassThroughADeviceThatAlreadyReadsItsTarget() {
        scenario = new Scenario(new TestNetworkBuilder()
                .selectStation("S")
                .addNodes("a", "b", "c", "g")
                .addDisconnector("Q1", "b", "a", Position.OPEN)
                .addDisconnector("Q2", "g", "c", Position.OPEN)
                .addBreaker("B", "c", "a", Position.CLOSED)
                .addDisconnector("Q3", "g", "c", Position.CLOSED)
                .addDisconnector("Q4", "g", "b", Position.CLOSED)
                .addLine("L", "c", "a")
                .addSource("G", "g")
                .buildDefinition());
        scenario.setReading("Q1", Reading.INTERMEDIATE)
                .setReading("Q2", Reading.INTERMEDIATE)
                .addPermit(closeDevice("Q3"), Phase.OVERDUE);

        assertThat(scenario.getExpectedCodes(openDevice("B"))).containsExactly(ReasonCode.BYPASS_REMOVAL);
        assertThat(getReasons(openDevice("B")))
                .singleElement()
                .satisfies(reason -> assertThat(reason.undecided()).isFalse());
    }

    @Test
    void namesAnUnknownSwitchBeforeAnUnknownSensor() {
        scenario.setReading("Q3", Reading.STALE).setReading("V", Reading.STALE);
        assertThat(getReasons(closeDevice("E")))
                .filteredOn(reason -> reason.code() == ReasonCode.EARTH_NOT_ISOLATED)
                .flatExtracting(Reason::unknownDevices)
                .extracting(UnknownDevice::device)
                .containsExactly("Q3");
    }

    @Test
    void namesAnUnknownBypassThatMayBeOpen() {
        scenario = ExampleNetworks.createDoubleBusbar().setReading("BC", Reading.BAD_QUALITY);
        assertThat(getReasons(closeDevice("Q2")).getFirst().message())
                .contains("breaker BC at A may be open (bad quality)");
    }

    //  a --Q1-- b --+--B-- d --Q2--+-- c --E
    //               +------T-------+
    @Test
    void namesAnUnknownSwitchThatMayEarthASectionBesideATransformer() {
        scenario = new Scenario(new TestNetworkBuilder()
                .selectStation("S")
                .addNodes("a", "b", "c", "d")
                .addDisconnector("Q1", "a", "b", Position.OPEN)
                .addBreaker("B", "b", "d", Position.CLOSED)
                .addDisconnector("Q2", "d", "c", Position.OPEN)
                .addTransformer("T", "b", "c")
                .addEarthingSwitch("E", "c", Position.CLOSED)
                .buildDefinition());
        scenario.setReading("Q2", Reading.STALE).setMode(ReasonCode.UNDEFINED_AREA, RuleMode.LOCKED);

        assertThat(getReasons(closeDevice("Q1")))
                .filteredOn(reason -> reason.code() == ReasonCode.UNDEFINED_AREA)
                .flatExtracting(Reason::unknownDevices)
                .extracting(UnknownDevice::device)
                .containsExactly("Q2");
    }

    @Test
    void namesTheConflictingPermitAndItsHolder() {
        scenario = ExampleNetworks.createTie(null)
                .addPermit(closeDevice("B1"))
                .setMode(ReasonCode.UNSYNCHRONIZED_PARALLEL, RuleMode.OVERRIDABLE);
        assertThat(getReasons(closeDevice("B2"))).hasSize(2).allSatisfy(reason -> {
            assertThat(reason.conflict()).isEqualTo(new Conflict("P-B1", "alice", "B1"));
            assertThat(reason.message()).contains("alice", "P-B1", "close breaker B1 at A");
            assertThat(reason.dependsOnUnknown()).isFalse();
        });
    }

    @Test
    void namesTheClosedDisconnectorsThatPreventEarthing() {
        scenario.setReading("Q3", Reading.CLOSED);

        assertThat(getReasons(closeDevice("E")).getFirst().message())
                .contains(": the section is still connected through closed disconnector Q3 at Crewe;");
    }

    @Test
    void saysWhyACommandIsPermitted() {
        CommandEvaluator evaluator = new CommandEvaluator(scenario.getState(), RuleModes.DEFAULTS, point -> 240);

        PermitBasis basis = evaluator.explainApproval(
                evaluator.checkCommand(toCommand(closeDevice("E"))).approval());

        assertThat(basis.summary())
                .isEqualTo(
                        "Permitted because disconnector Q1 at Ashby, disconnector Q2 at Brent and disconnector Q3 at Crewe were open, 0.2 s old.");
        assertThat(basis.readings()).contains(new PermitBasis.KnownReading("Q3", "C", Reading.OPEN, 240L));
    }

    @Test
    void insertsNamesVerbatim() {
        assertThat(MessageTemplate.DEVICE_RESERVED.formatText(Map.of("holder", "{permit} $1", "permit", "%s")))
                .isEqualTo("{permit} $1 holds permit %s for it");
    }

    @Test
    void movesLongNamesOutOfTheLeadingSentence() {
        String longClause = "the name has" + " many".repeat(40) + " words";
        SwitchMovement movement = SwitchMovement.of(scenario.getState().getModel(), toCommand(closeDevice("E")));

        RefusalText text = RefusalText.of(
                scenario.getState().getModel(),
                movement,
                ReasonCode.EARTH_ENERGIZED,
                ReasonClause.of(longClause),
                "isolate it");

        assertThat(text.message())
                .isEqualTo(
                        "Cannot close earthing switch E at Ashby: this could earth a live section; isolate it. In detail, "
                                + longClause + ".");
    }

    @Test
    void advisesOnTheMostPersistentCause() {
        scenario = ExampleNetworks.createTie(null).addPermit(closeDevice("B1"));
        assertThat(getReasons(closeDevice("B2")).getFirst().message())
                .endsWith(
                        "after which this would join two unsynchronized networks; coordinate with the permit's holder.");

        scenario.setReading("B1", Reading.FAULTY);

        assertThat(getReasons(closeDevice("B2")).getFirst().message())
                .endsWith("; have the defective indication repaired.");
    }

    @Test
    void listsTheLoadsThatAnOpeningInterrupts() {
        scenario = ExampleNetworks.createDoubleBusbar()
                .setReading("Q1", Reading.OPEN)
                .setReading("Q2", Reading.CLOSED);
        Reason reason = getReasons(openDevice("BC")).getFirst();
        assertThat(reason.loads()).containsExactly("D1", "D2");
        assertThat(reason.message())
                .endsWith(
                        "this would de-energize 2 loads, including load D2 at A; connect another supply first, or request an override.");
        assertThat(scenario.createChecker()
                        .previewCommand(toCommand(openDevice("BC")))
                        .loadsLost())
                .containsExactly("D1", "D2");
    }

    @Test
    void rechecksAPermitWithoutItsOwnReservationAndKeepsIt() {
        scenario.addPermit(closeDevice("E"));
        Command command = toCommand(closeDevice("E"));
        assertThat(scenario.createChecker().checkCommand(command, "P-E").reasons())
                .isEmpty();
        assertCodes(closeDevice("E"), ReasonCode.DEVICE_RESERVED);
        scenario.setReading("Q3", Reading.CLOSED);
        assertThat(scenario.createChecker().checkCommand(command, "P-E").reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.EARTH_NOT_ISOLATED);
    }

    @Test
    void exemptsOnlyAnOpeningFromTheReservationOfADispatchedCommand() {
        scenario.setReading("B1", Reading.STALE).addPermit(closeDevice("B1"));
        assertCodes(openDevice("B1"), ReasonCode.DEVICE_RESERVED);
        scenario.addPermit(closeDevice("B1"), Phase.DISPATCHED);
        assertCodes(openDevice("B1"));
        assertCodes(closeDevice("B1"), ReasonCode.DEVICE_RESERVED);
    }

    @Test
    void protectsAnOverdueCommandFromAClose() {
        scenario = ExampleNetworks.createTie(null).addPermit(closeDevice("B1"), Phase.OVERDUE);
        assertCodes(new TestCommand("B2", true, true), ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void treatsPortableEarthsAsClosedEarthingSwitches() {
        int node = getNode("B.end");
        scenario.setReading("Q1", Reading.CLOSED);
        scenario.getState().addPortableEarth(node, "T1");
        scenario.getState().addPortableEarth(node, "T2");
        assertThat(getReasons(closeDevice("B1")).getFirst().message())
                .endsWith(
                        "connect a live side to portable earth T1 at Brent; have that earth removed once no work relies on it.");
        scenario.getState().removePortableEarth(node, "T1");
        assertCodes(closeDevice("B1"), ReasonCode.ENERGIZE_EARTHED);
        scenario.getState().removePortableEarth(node, "T2");
        assertCodes(closeDevice("B1"));
    }

    @Test
    void findsAPortableEarthInAModelWithoutEarthingSwitches() {
        scenario = ExampleNetworks.createTie(null);
        scenario.getState().addPortableEarth(getNode("b"), "T1");
        assertCodes(closeDevice("B1"), ReasonCode.ENERGIZE_EARTHED);
    }

    @Test
    void refusesAPortableEarthThatAPermitCouldConnect() {
        assertThat(scenario.createChecker().checkPortableEarth(getNode("B.end")))
                .isEmpty();
        scenario.addPermit(closeDevice("Q3"));
        assertThat(scenario.createChecker().checkPortableEarth(getNode("B.end")))
                .extracting(Reason::conflict)
                .containsExactly(new Conflict("P-Q3", "alice", "Q3"));
    }

    @Test
    void ignoresASensorThatIsOutOfServiceAndSaysSo() {
        int sensor = scenario.getModel().getPoints().requireIndex("V");
        scenario.setReading("V", Reading.LIVE).getState().setOutOfService(sensor, true);
        assertCodes(closeDevice("E"));
        assertThat(scenario.checkCommand(closeDevice("E")).notes())
                .singleElement()
                .asString()
                .contains("voltage sensor V", "was ignored");
        assertThat(scenario.checkCommand(closeDevice("B1")).notes()).isEmpty();
        scenario.getState().setOutOfService(sensor, false);
        assertThat(getReasons(closeDevice("E"))).extracting(Reason::code).contains(ReasonCode.VOLTAGE_PRESENT);
    }

    @Test
    void findsAHeldSectionThatTwoCommandsWouldEnergizeTogether() {
        int section = scenario.getModel().getNodeSection(getNode("B.end"));
        scenario.addPermit(closeDevice("B1"), Phase.DISPATCHED);
        assertThat(scenario.createChecker().findHoldViolator(section)).isNull();
        scenario.addPermit(closeDevice("Q1"));
        assertThat(scenario.createChecker().findHoldViolator(section)).isNotNull();
        scenario.setReading("V", Reading.LIVE);
        assertThat(scenario.createChecker().findHoldViolator(section)).isNotNull();
    }

    @Test
    void usesTheMostSpecificMode() {
        GridModel model = scenario.getModel();
        ReasonCode rule = ReasonCode.NETWORK_SPLIT;
        RuleModes modes = new RuleModes(
                Map.of(rule, RuleMode.LOCKED),
                Map.of("A", Map.of(rule, RuleMode.DO_NOT_CHECK)),
                Map.of("Q1", Map.of(rule, RuleMode.OVERRIDABLE)));
        assertThat(List.of("B2", "B1", "Q1"))
                .map(device -> modes.getMode(rule, model, model.getPoints().requireIndex(device)))
                .containsExactly(RuleMode.LOCKED, RuleMode.DO_NOT_CHECK, RuleMode.OVERRIDABLE);
    }

    @Test
    void rejectsModesForFixedCodesAndMissingElements() {
        assertThatThrownBy(() -> RuleModes.of(Map.of(ReasonCode.PERMIT_CONFLICT, RuleMode.DO_NOT_CHECK)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("PERMIT_CONFLICT has no configurable mode");
        assertThatThrownBy(() ->
                        new RuleModes(Map.of(), Map.of("Z", Map.of()), Map.of()).validateScopes(scenario.getModel()))
                .hasMessage("station 'Z' is not in the model");
    }

    private Command toCommand(TestCommand command) {
        return Scenario.toCommand(command, scenario.getModel());
    }

    private int getNode(String id) {
        return scenario.getModel().getNodes().requireIndex(id);
    }

    private List<Reason> getReasons(TestCommand command) {
        return scenario.checkCommand(command).reasons();
    }

    private void assertCodes(TestCommand command, ReasonCode... expected) {
        assertThat(getReasons(command)).extracting(Reason::code).containsExactly(expected);
    }

    @Test
    void namesASuspendedSensorThatAloneForbadeEarthingASource() {
        Scenario tieLine = new Scenario(new TestNetworkBuilder()
                        .addSource("X", "boundary")
                        .addLine("L", "tie", "boundary")
                        .addEarthingSwitch("E", "tie", Position.OPEN)
                        .addSensor("V1", "tie")
                        .buildDefinition())
                .setReading("V1", Reading.LIVE);
        tieLine.getState().setOutOfService(tieLine.getModel().getPoints().requireIndex("V1"), true);

        Verdict verdict = tieLine.checkCommand(TestCommand.closeDevice("E"));

        assertThat(verdict.reasons()).extracting(Reason::code).doesNotContain(ReasonCode.VOLTAGE_PRESENT);
        assertThat(verdict.notes()).singleElement().asString().contains("V1");
    }
}
