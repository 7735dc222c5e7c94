package io.interlock.core.kernel;

import static io.interlock.oracle.TestCommand.closeDevice;
import static io.interlock.oracle.TestCommand.openDevice;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.Verdict;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofCodec;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Workspace;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A silent area that exceeds the ordinary regions of a command.
 *
 * <pre>
 * source G -- FEED -- n0 -- B0 (unknown) -- n1 -- ... load D -- INSIDE (open) -- end    a -- OUTSIDE (open) -- b
 * </pre>
 */
class SilentAreaTest {
    private static final int BREAKER_COUNT = 2_000;

    /** Offers no proof about a permit, so that only the regions can exclude a conflict. */
    private record RegionProver(ProofSearch search) implements Prover {
        @Override
        public List<Step> findProof(Claim claim) {
            return claim.permit() == null ? search.findProof(claim) : List.of();
        }

        @Override
        public boolean endsSearch(Claim conflict) {
            return false;
        }
    }

    @Test
    void excludesOnlyTheDispatchedCloseOutsideTheArea() {
        Scenario scenario = createScenario(Position.OPEN, 0)
                .addPermit(closeDevice("INSIDE"), Phase.DISPATCHED)
                .addPermit(closeDevice("OUTSIDE"), Phase.DISPATCHED);

        assertThat(listUnprovenPermits(scenario)).containsOnly("P-INSIDE");
    }

    /** Opening B removes the bypass of D, which the close of P loads through the line. Both sides of B exceed a short search. */
    @Test
    void findsTheDispatchedCloseBehindALineOfALargeSwitchyard() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addDisconnector("D", "a", "b", Position.OPEN)
                .addBreaker("B1", "a", "c", Position.CLOSED)
                .addBreaker("B", "c", "d", Position.CLOSED)
                .addBreaker("B2", "d", "b", Position.CLOSED)
                .addLoad("D1", "a")
                .addLoad("D2", "b");
        for (String busbar : List.of("c", "d")) {
            IntStream.range(0, 600)
                    .forEach(index ->
                            builder.addDisconnector("Q" + busbar + index, busbar, busbar + index, Position.CLOSED));
        }
        builder.selectStation("R")
                .addBreaker("P", "r", "grid", Position.OPEN)
                .addSource("G", "grid")
                .addLine("L", "a", "r");
        Scenario scenario = new Scenario(builder.buildDefinition())
                .setReading("D", Reading.BAD_QUALITY)
                .addPermit(closeDevice("P"), Phase.DISPATCHED)
                .setReading("B2", Reading.STALE);

        assertThat(scenario.checkCommand(openDevice("B")).reasons())
                .map(Reason::code)
                .containsExactly(ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void permitsAnUndecidedOpeningWhoseViolationThePlainBoundsRefute() {
        Verdict verdict = checkOpeningAtLowLimit(createScenario(Position.CLOSED, BREAKER_COUNT - 1));

        assertThat(verdict.reasons()).isEmpty();
        assertThat(verdict.approval()).isNotNull();
        assertThat(verdict.notes()).isEmpty();
    }

    @Test
    void permitsAnOpeningWhoseOverridableRuleIsUndecidedWithANote() {
        Scenario scenario = createScenarioWithTwoPermits().setReading("SENSOR", Reading.STALE);

        Verdict verdict = checkOpeningAtLowLimit(scenario);

        assertThat(verdict.reasons()).isEmpty();
        assertThat(verdict.approval()).isNotNull();
        assertThat(verdict.notes())
                .anyMatch(note -> Verdict.isUndecidedRuleNote(note) && note.contains("LOAD_INTERRUPTION"));
    }

    /** The timeout comes during the checks, so that the search of one is shortened, and the later ones have none. */
    @Test
    void refusesAnOpeningWhoseSearchATimeoutShortens() {
        Scenario scenario = createScenarioWithTwoPermits().setReading("SENSOR", Reading.STALE);

        Workspace workspace = scenario.getState().getWorkspace();
        long lastStep = workspace.getStepCount() + 40_000;
        List<Verdict> verdicts = workspace.runInterruptibly(
                () -> workspace.getStepCount() > lastStep,
                () -> Stream.generate(() -> scenario.checkCommand(openDevice("FEED")))
                        .limit(100)
                        .toList());

        assertThat(verdicts).allMatch(verdict -> verdict.approval() == null);
        assertThat(verdicts.getFirst().reasons()).noneMatch(Reason::undecided);
        assertUndecidedLoadInterruption(verdicts.getLast());
    }

    @Test
    void acceptsALoggedOpeningOnlyIfItsUndecidedRuleIsMarked() {
        Scenario scenario = createScenarioWithTwoPermits().setReading("SENSOR", Reading.STALE);
        GridModel model = scenario.getModel();
        Command opening = Scenario.toCommand(openDevice("FEED"), model);
        SwitchMovement movement = SwitchMovement.of(model, opening);
        byte[] bytes = ProofCodec.encodeProofs(
                model,
                movement,
                requireNonNull(checkOpeningAtLowLimit(scenario).approval()).proofs());
        Map<ReasonCode, List<Step>> proofs = ProofCodec.decodeProofs(model, movement, bytes);

        assertThat(scenario.createChecker()
                        .withLoggedProofs(proofs)
                        .checkCommand(opening)
                        .approval())
                .isNotNull();
        assertThat(proofs.remove(ReasonCode.LOAD_INTERRUPTION)).isEmpty();
        assertThat(scenario.createChecker()
                        .withLoggedProofs(proofs)
                        .checkCommand(opening)
                        .approval())
                .isNull();
    }

    @Test
    void refusesAnUndecidedOpeningThatOnlyPermitsMakeUncertain() {
        Scenario scenario = createScenarioWithTwoPermits().setReading("OUTSIDE", Reading.STALE);

        assertUndecidedLoadInterruption(checkOpeningAtLowLimit(scenario));
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARALLEL", "B1999"})
    void refusesAnUndecidedOpeningThatViolatesTheRuleWithOrWithoutOnePermit(String device) {
        Scenario scenario = createScenario(Position.CLOSED, BREAKER_COUNT)
                .setReading("SENSOR", Reading.STALE)
                .setReading(device, Reading.CLOSED)
                .addPermit(openDevice(device), Phase.ISSUED);

        assertThat(checkOpeningAtLowLimit(scenario).reasons())
                .anyMatch(reason -> reason.code() == ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void refusesAnUndecidedOpeningWhoseViolationThePlainBoundsProve() {
        Scenario scenario = createScenario(Position.CLOSED, BREAKER_COUNT);
        scenario.setReading("SENSOR", Reading.STALE);

        assertUndecidedLoadInterruption(checkOpeningAtLowLimit(scenario));
    }

    @Test
    void refusesAnOpeningWhoseLockedRuleIsUndecided() {
        Scenario scenario = createScenarioWithTwoPermits().setReading("SENSOR", Reading.STALE);
        scenario.setMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED);

        assertUndecidedLoadInterruption(checkOpeningAtLowLimit(scenario));
    }

    /** Opening FEED interrupts the load only if the first permit is executed, and the second is not. */
    private static Scenario createScenarioWithTwoPermits() {
        return createScenario(Position.CLOSED, BREAKER_COUNT)
                .setReading("PARALLEL", Reading.CLOSED)
                .addPermit(openDevice("PARALLEL"), Phase.ISSUED)
                .addPermit(openDevice("B" + (BREAKER_COUNT - 1)), Phase.ISSUED);
    }

    private static Verdict checkOpeningAtLowLimit(Scenario scenario) {
        return scenario.createChecker()
                .withStepLimit(200)
                .checkCommand(Scenario.toCommand(openDevice("FEED"), scenario.getModel()));
    }

    private static void assertUndecidedLoadInterruption(Verdict verdict) {
        assertThat(verdict.approval()).isNull();
        assertThat(verdict.reasons())
                .anyMatch(reason -> reason.code() == ReasonCode.LOAD_INTERRUPTION && reason.undecided());
    }

    private static List<String> listUnprovenPermits(Scenario scenario) {
        CommandRequest request = new CommandRequest(
                Scenario.toCommand(closeDevice("FEED"), scenario.getModel()), null, Map.of(), scenario.getModes());
        Prover prover = new RegionProver(new ProofSearch(scenario.getState().getWorkspace(), 1_000_000));
        return scenario.getState().getKernel().judgeCommand(request, prover).conflicts().stream()
                .filter(claim -> claim.rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL)
                .map(claim -> requireNonNull(claim.permit()).permitId())
                .toList();
    }

    private static Scenario createScenario(Position feedPosition, int firstUnknownIndex) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addBreaker("FEED", "grid", "n0", feedPosition)
                .addSource("G", "grid")
                .addBreaker("INSIDE", "n" + BREAKER_COUNT, "end", Position.OPEN)
                .addLoad("D", "n" + BREAKER_COUNT)
                .addBreaker("PARALLEL", "grid", "n0", Position.OPEN)
                .addSensor("SENSOR", "grid")
                .addBreaker("OUTSIDE", "a", "b", Position.OPEN);
        IntStream.range(0, BREAKER_COUNT)
                .forEach(index -> builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED));
        Scenario scenario = new Scenario(builder.buildDefinition());
        IntStream.range(firstUnknownIndex, BREAKER_COUNT)
                .forEach(index -> scenario.setReading("B" + index, Reading.STALE));
        return scenario;
    }
}
