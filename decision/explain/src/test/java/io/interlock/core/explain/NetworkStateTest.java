package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RetainedReadings;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.TestCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The facts that proofs read, where random networks do not reach. */
class NetworkStateTest {
    private final Scenario scenario = ExampleNetworks.createTie(null);
    private final TopologyState state = scenario.getState();

    @Test
    void startsWithEveryPointUnknown() {
        NetworkState initial = new NetworkState(scenario.getModel());

        assertThat(initial.getReading(0)).isEqualTo(Reading.NEVER_REPORTED);
        assertThat(new Facts(initial).getStatus(0)).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void keepsASecondPortableEarthAlsoInACopy() {
        state.addPortableEarth(0, "T1");
        state.addPortableEarth(0, "T2");
        TopologyState copy = state.copy();

        copy.removePortableEarth(0, "T1");

        assertThat(copy.getPortableEarths(0)).containsExactly("T2");
        assertThat(new Facts(copy).listCarrierNodes(Feature.EARTH).toIntArray()).containsExactly(0);
        assertThat(new Facts(copy).listCarrierNodes(Feature.LIVE_SENSOR).toIntArray())
                .isEmpty();
    }

    @Test
    void invalidatesASearchFromAllEarthsWhenOneIsAdded() {
        Support.Recorder recorder = new Support.Recorder();
        assertThat(new Facts(state)
                        .withRecorder(recorder)
                        .listCarrierNodes(Feature.EARTH)
                        .toIntArray())
                .isEmpty();
        assertThat(new Support(recorder).agreesWith(new Facts(state))).isTrue();

        state.addPortableEarth(0, "T1");

        assertThat(new Support(recorder).agreesWith(new Facts(state))).isFalse();
    }

    @Test
    void retainsOnlyAValueThatWasLostAfterTheCheckAndIsNotContradicted() {
        RetainedReadings retained = state.getRetainedReadings();
        for (Reading report : List.of(Reading.CLOSED, Reading.FAULTY)) {
            state.setReading(0, Reading.OPEN);
            state.changeReading(0, Reading.STALE, 5);
            retained.recordReport(0, Reading.OPEN);
            retained.recordReport(0, Reading.BAD_QUALITY);
            assertThat(retained.findReading(0, 4)).isEqualTo(Reading.OPEN);
            assertThat(retained.listEntries(4)).hasSize(1);
            assertThat(retained.findReading(0, 5)).isNull();
            assertThat(retained.listEntries(5)).isEmpty();

            retained.recordReport(0, report);

            assertThat(retained.findReading(0, 4)).isNull();
        }
    }

    /** D has two supplies. With a LOCKED rule, opening B would make the dispatched A interrupt it. */
    @Test
    void protectsALockedOpeningRuleUnlessThePositionOfItsDeviceIsUnknown() {
        Scenario supplies = new Scenario(new TestNetworkBuilder()
                        .addSource("G", "a")
                        .addLoad("D", "b")
                        .addBreaker("A", "a", "b", Position.CLOSED)
                        .addBreaker("B", "a", "b", Position.CLOSED)
                        .buildDefinition())
                .addPermit(TestCommand.openDevice("A"), Phase.DISPATCHED);

        RuleModes modes =
                new RuleModes(Map.of(), Map.of(), Map.of("A", Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED)));
        CommandEvaluator evaluator = new CommandEvaluator(supplies.getState(), modes, ReadingAges.UNAVAILABLE);
        Command opening = Scenario.toCommand(TestCommand.openDevice("B"), supplies.getModel());

        assertThat(evaluator.checkCommand(opening).reasons())
                .extracting(Reason::code)
                .contains(ReasonCode.PERMIT_CONFLICT);
        supplies.setReading("A", Reading.FAULTY);
        assertThat(evaluator.checkCommand(opening).reasons())
                .extracting(Reason::code)
                .doesNotContain(ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void refusesToCloseASwitchOfUnconfirmedKind() {
        ModelDefinition plain = new TestNetworkBuilder()
                .addDisconnector("Q", "a", "b", Position.OPEN)
                .buildDefinition();
        ModelDefinition.Switch device = plain.switches().getFirst();
        Scenario imported = new Scenario(new ModelDefinition(
                plain.format(),
                plain.stations(),
                plain.nodes(),
                List.of(new ModelDefinition.Switch(
                        "Q", null, device.station(), device.kind(), "a", "b", Position.OPEN, false, true, null)),
                plain.lines(),
                plain.transformers(),
                plain.sources(),
                plain.loads(),
                plain.voltageSensors()));

        assertThat(imported.checkCommand(TestCommand.closeDevice("Q")).reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.KIND_UNCONFIRMED);
    }

    @Test
    void separatesUnknownReadingsFromPermitsForAnOverride() {
        WorldSet worlds = new WorldSet(new Facts(state).withStatus(0, Status.UNKNOWN));

        assertThat(worlds.getPointValue(Frame.CONDUCTING.withMode(Mode.PERMITS_INACTIVE), 0))
                .isEqualTo(Truth.TRUE);
        assertThat(worlds.getPointValue(Frame.CONDUCTING.withMode(Mode.PERMITS_ACTIVE), 0))
                .isEqualTo(Truth.FALSE);
    }

    /** With B closed, the side of the unknown earth is evidently live. X joins it to a second source. */
    @Test
    void letsAnOpeningEndTheEvidenceThatASideIsLiveOnlyBeforeTheDispatch() {
        Scenario tie = new Scenario(new TestNetworkBuilder()
                        .addSource("G1", "a")
                        .addSource("G2", "c")
                        .addBreaker("B", "a", "b", Position.OPEN)
                        .addBreaker("X", "b", "c", Position.OPEN)
                        .addEarthingSwitch("E", "b", Position.OPEN)
                        .addSensor("V", "b")
                        .buildDefinition())
                .setMode(ReasonCode.UNSYNCHRONIZED_PARALLEL, RuleMode.DO_NOT_CHECK)
                .setReading("V", Reading.LIVE)
                .setReading("E", Reading.FAULTY)
                .addPermit(TestCommand.closeDevice("X"))
                .setReading("B", Reading.STALE);

        assertThat(tie.getExpectedCodes(TestCommand.openDevice("B"))).isEmpty();
        assertThat(tie.checkCommand(TestCommand.openDevice("B")).approval()).isNotNull();

        tie.addPermit(TestCommand.closeDevice("X"), Phase.DISPATCHED);
        assertThat(tie.getExpectedCodes(TestCommand.openDevice("B"))).containsExactly(ReasonCode.PERMIT_CONFLICT);
        assertThat(tie.checkCommand(TestCommand.openDevice("B")).approval()).isNull();
    }

    /** G - P - a chain of lines - Q (in travel) - C - D. The dispatched P and the command C together load Q. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3_000})
    void findsAConflictThroughADistantTravelingDisconnector(int lineCount) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addBreaker("other", "x", "y", Position.OPEN)
                .addSource("G", "g")
                .addBreaker("P", "g", "n0", Position.OPEN);
        IntStream.range(0, lineCount).forEach(line -> builder.addLine("L" + line, "n" + line, "n" + (line + 1)));
        Scenario chain = new Scenario(builder.addDisconnector("Q", "n" + lineCount, "q", Position.OPEN)
                        .addBreaker("C", "q", "d", Position.OPEN)
                        .addLoad("D", "d")
                        .buildDefinition())
                .setMode(ReasonCode.DISCONNECTOR_IN_TRAVEL, RuleMode.OVERRIDABLE)
                .setReading("Q", Reading.INTERMEDIATE)
                .addPermit(TestCommand.closeDevice("P"), Phase.DISPATCHED);

        // A permit that stays a candidate is later filtered by its footprint.
        for (int check = 0; check < 8; check++) {
            assertThat(chain.checkCommand(TestCommand.closeDevice("C")).reasons())
                    .extracting(Reason::code)
                    .contains(ReasonCode.PERMIT_CONFLICT);
        }
    }
}
