package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.oracle.TestCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Offers the kernel earlier authorizations, which it may use only as far as the same proofs would pass again. */
class EarlierAuthorizationTest {
    private static final long STEP_LIMIT = 1_000_000;
    private static final TestCommand EARTHING = TestCommand.closeDevice("E");

    /** Has no proof, so every rule that passes does so by {@code earlier}, or needs none. */
    private record OfferingProver(Authorization earlier) implements Prover {
        @Override
        public List<Step> findProof(Claim claim) {
            return List.of();
        }

        @Override
        public Authorization findEarlierAuthorization() {
            return earlier;
        }
    }

    @Test
    void reusesOnlyTheRulesWhoseEarlierProofsPassAgain() {
        int reusedCount = 0;
        int outdatedCount = 0;
        for (int seed = 0; seed < 600; seed++) {
            RandomScenario generator = new RandomScenario(seed, seed % 10 == 9 ? 4 : 1);
            Scenario scenario = generator.getScenario();
            for (int step = 0; step < 8; step++) {
                TestCommand command = generator.generateCommand();
                ProofSearch search = createSearch(scenario);
                Authorization earlier = judgeCommand(scenario, command, search).authorization();
                Map<ReasonCode, List<Step>> proofs = search.getCommandProofs();
                for (int change = 0; earlier != null && change < 4; change++) {
                    generator.changeTags();
                    generator.recordOutcome(generator.generateCommand(), false);
                    List<ReasonCode> outdated = listViolatedRules(
                            scenario,
                            command,
                            claim -> claim.kind() == Claim.Kind.COMMAND_PASSES
                                    ? proofs.getOrDefault(claim.rule(), List.of())
                                    : List.of());
                    List<ReasonCode> unproven = listViolatedRules(scenario, command, new OfferingProver(earlier));
                    assertThat(unproven).as("seed %d, step %d", seed, step).containsAll(outdated);
                    outdatedCount += outdated.size();
                    reusedCount += listViolatedRules(scenario, command, claim -> List.of())
                                    .size()
                            - unproven.size();
                }
            }
        }
        assertThat(reusedCount).isGreaterThan(1_000);
        assertThat(outdatedCount).isGreaterThan(100);
    }

    @Test
    void authorizesWithoutAProofUntilAReadStatusChanges() {
        Scenario scenario = createFeeder();
        Prover prover = new OfferingProver(
                judgeCommand(scenario, EARTHING, createSearch(scenario)).authorization());

        assertThat(judgeCommand(scenario, EARTHING, claim -> List.of()).authorization())
                .isNull();
        assertThat(judgeCommand(scenario, EARTHING, prover).authorization()).isNotNull();
        scenario.addPermit(TestCommand.closeDevice("Q"));
        assertThat(listViolatedRules(scenario, EARTHING, prover)).contains(ReasonCode.EARTH_ENERGIZED);
    }

    @Test
    void ignoresTheAuthorizationOfAnotherCommandOrModel() {
        Scenario scenario = createFeeder();
        Prover prover = new OfferingProver(
                judgeCommand(scenario, EARTHING, createSearch(scenario)).authorization());

        assertThat(listViolatedRules(scenario, TestCommand.closeDevice("EB"), prover))
                .contains(ReasonCode.EARTH_ENERGIZED);
        assertThat(listViolatedRules(createFeeder(), EARTHING, prover)).contains(ReasonCode.EARTH_ENERGIZED);
    }

    @Test
    void checksARuleThatTheEarlierModesOmitted() {
        Scenario scenario = createFeeder().setMode(ReasonCode.EARTH_ENERGIZED, RuleMode.DO_NOT_CHECK);
        Prover prover = new OfferingProver(
                judgeCommand(scenario, EARTHING, createSearch(scenario)).authorization());
        scenario.setMode(ReasonCode.EARTH_ENERGIZED, RuleMode.LOCKED);

        assertThat(listViolatedRules(scenario, EARTHING, prover)).containsExactly(ReasonCode.EARTH_ENERGIZED);
    }

    /**
     * <pre>
     * S -- bus --Q/ -- bay
     *       EB/        E/
     * </pre>
     */
    private static Scenario createFeeder() {
        return new Scenario(new TestNetworkBuilder()
                .addSource("S", "bus")
                .addDisconnector("Q", "bus", "bay", Position.OPEN)
                .addEarthingSwitch("EB", "bus", Position.OPEN)
                .addEarthingSwitch("E", "bay", Position.OPEN)
                .buildDefinition());
    }

    private static ProofSearch createSearch(Scenario scenario) {
        return new ProofSearch(scenario.getState().getWorkspace(), STEP_LIMIT);
    }

    private static List<ReasonCode> listViolatedRules(Scenario scenario, TestCommand command, Prover prover) {
        return judgeCommand(scenario, command, prover).violations().stream()
                .map(Claim::rule)
                .toList();
    }

    private static Judgment judgeCommand(Scenario scenario, TestCommand command, Prover prover) {
        CommandRequest request = new CommandRequest(
                Scenario.toCommand(command, scenario.getModel()), null, Map.of(), scenario.getModes());
        return scenario.getState().getKernel().judgeCommand(request, prover);
    }
}
