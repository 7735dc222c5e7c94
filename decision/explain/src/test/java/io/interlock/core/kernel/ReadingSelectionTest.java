package io.interlock.core.kernel;

import static io.interlock.core.api.ReasonCode.DISCONNECTOR_IN_TRAVEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.TestCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The readings that a check does not rely on. G -- a -(Q0, open)- b -[D]- c -- load, with the sensor V at b */
class ReadingSelectionTest {
    private final Scenario scenario = new Scenario(new TestNetworkBuilder()
            .addSource("G", "a")
            .addBreaker("Q0", "a", "b", Position.OPEN)
            .addDisconnector("D", "b", "c", Position.CLOSED)
            .addLoad("load", "c")
            .addSensor("V", "b")
            .buildDefinition());
    private final GridModel model = scenario.getModel();
    private final TopologyState state = scenario.getState();
    private final int breaker = model.getPoints().requireIndex("Q0");

    @ParameterizedTest
    @CsvSource({
        "DISCONNECTOR_UNDER_LOAD, true, DISPATCHED, true",
        "DISCONNECTOR_CHARGING, true, DISPATCHED, true",
        "DISCONNECTOR_UNDER_LOAD, false, DISPATCHED, true",
        "DISCONNECTOR_UNDER_LOAD, false, OVERDUE, true",
        "DISCONNECTOR_UNDER_LOAD, true, ISSUED, false",
        "ENERGIZE_EARTHED, true, DISPATCHED, false"
    })
    void takesATrippedBreakerAsUnknownOnlyForTheDutyOfADispatchedDisconnector(
            ReasonCode rule, boolean isRetained, Phase phase, boolean expected) {
        scenario.addPermit(TestCommand.openDevice("D"), Phase.DISPATCHED);
        state.getRecentTrips().addTrip(new RecentTrips.Trip(breaker, scenario.getVersion() + 1));
        Command command = Scenario.toCommand(TestCommand.openDevice("D"), model);
        var permit = new OutstandingCommand("P", "alice", command, phase, scenario.getVersion(), 0);
        SwitchMovement movement = SwitchMovement.of(model, command);
        Category category = new Category(rule, false, isRetained, false, phase, movement.kind(), false);

        Facts selected = new Obligation(permit, movement, category, 0).selectReadings(new Facts(state));

        assertThat(selected.hasAnyFlag(breaker, Status.UNKNOWN)).isEqualTo(expected);
    }

    /** D switches no charging current only while V reads LIVE. The tripped breaker X is outside that proof's support. */
    @Test
    void watchesNoProofThatNeedsALiveSensorAfterTheFirstTrip() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addSensor("U", "a")
                .addDisconnector("D", "a", "b", Position.CLOSED)
                .addLine("L", "b", "c")
                .addSensor("V", "c");
        for (int index = 0; index < 4 * Support.BLOCK_SIZE; index++) {
            builder.addBreaker(index == 2 * Support.BLOCK_SIZE ? "X" : "B" + index, "x", "y" + index, Position.OPEN);
        }
        Scenario line = new Scenario(builder.buildDefinition());
        ReasonCode.CHECKED_CODES.stream()
                .filter(ReasonCode::isRule)
                .forEach(rule -> line.setMode(rule, RuleMode.DO_NOT_CHECK));
        line.setMode(ReasonCode.DISCONNECTOR_CHARGING, RuleMode.LOCKED)
                .setReading("U", Reading.LIVE)
                .setReading("V", Reading.LIVE)
                .addPermit(TestCommand.openDevice("D"), Phase.DISPATCHED);
        TopologyState lineState = line.getState();
        PermitIndex index = new PermitIndex(lineState, line.getModes(), new SweepingSupportCache(lineState));
        ClaimChecker checker = new ClaimChecker(
                new ProofSearch(lineState.getWorkspace(), Integer.MAX_VALUE),
                new Traversal(line.getModel(), new WorkMeter()));
        index.applyChanges(checker);
        assertThat(index.getUnprovenGroups()).isZero();

        lineState
                .getRecentTrips()
                .addTrip(new RecentTrips.Trip(line.getModel().getPoints().requireIndex("X"), line.getVersion() + 1));
        index.applyChanges(checker);

        assertThat(index.listUnprovenDevices(-1).toIntArray())
                .containsExactly(line.getModel().getPoints().requireIndex("D"));
    }

    @Test
    void listsATravelingDisconnectorThatOnlyARecloseCanLoad() {
        scenario.addPermit(TestCommand.openDevice("D"), Phase.DISPATCHED)
                .setReading("D", Reading.INTERMEDIATE)
                .recordTrip("Q0");
        Domain domain = new Domain(Frame.CONDUCTING, 0, Feature.TRAVELING_DISCONNECTOR, Feature.NONE);
        Facts facts = new Facts(state).withTripsAfter(Long.MIN_VALUE);

        assertThat(domain.listGridWideElements(facts, new Traversal(model, new WorkMeter()))
                        .toIntArray())
                .containsExactly(model.getPoints().requireIndex("D"));
    }

    @Test
    void doesNotReuseAProofThatNeedsALiveSensorForTheCheckWithoutSensors() {
        scenario.setReading("D", Reading.INTERMEDIATE).setReading("V", Reading.LIVE);
        ClaimChecker checker = new ClaimChecker(
                new ProofSearch(state.getWorkspace(), Integer.MAX_VALUE), new Traversal(model, new WorkMeter()));
        RuleCheck check = new RuleCheck(
                SwitchMovement.of(model, new Command(breaker, Action.CLOSE, false)), new Facts(state), checker);
        check.findViolations(scenario.getModes(), false);

        assertThat(check.supports()).containsKey(DISCONNECTOR_IN_TRAVEL);
        assertThat(check.passesWithoutSensors(DISCONNECTOR_IN_TRAVEL)).isFalse();
    }
}
