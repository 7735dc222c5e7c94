package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.RandomStepCounter;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.StepCounter;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.TestCommand;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No permit has a support here, so the regions of a command alone must find each one that it endangers. */
class ExposureTest {
    private static final long SEED_COUNT = Long.getLong("exposures.seeds", 1_500);
    private static final int COMMANDS_PER_SEED = 24;

    private record LemmaProver(ProofSearch search) implements Prover {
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
    void findsEveryEndangeredPermitOfTheOracle() {
        assertThat(RandomScenario.streamSeeds(SEED_COUNT)
                        .parallel()
                        .map(ExposureTest::checkSeed)
                        .sum())
                .isGreaterThan(SEED_COUNT / 10);
    }

    /** Returns the number of conflicts. An OVERRIDABLE rule protects permits too, and does not end the check. */
    private static long checkSeed(long seed) {
        RandomScenario generator = new RandomScenario(seed, seed % 10 == 9 ? 4 : 1);
        Scenario scenario = generator.getScenario();
        for (ReasonCode rule : RandomScenario.RULES) {
            boolean isChecked = seed % 2 == 0 || rule == ReasonCode.DISCONNECTOR_IN_TRAVEL || seed % 10 == 9;
            scenario.setMode(
                    rule,
                    isChecked && rule.getDefaultMode() != RuleMode.DO_NOT_CHECK
                            ? RuleMode.OVERRIDABLE
                            : RuleMode.DO_NOT_CHECK);
        }
        SplittableRandom random = new SplittableRandom(seed);
        long conflictCount = 0;
        for (int step = 0; step < COMMANDS_PER_SEED; step++) {
            TestCommand command = generator.generateCommand();
            conflictCount += checkCommand(scenario, command, seed, new WorkMeter());
            checkCommand(scenario, command, seed, new RandomStepCounter(random));
            generator.recordOutcome(command, step % 2 == 0);
        }
        return conflictCount;
    }

    private static int checkCommand(Scenario scenario, TestCommand command, long seed, StepCounter meter) {
        Judgment judgment = new Kernel(scenario.getState(), new SweepingSupportCache(scenario.getState()), meter)
                .judgeCommand(
                        new CommandRequest(
                                Scenario.toCommand(command, scenario.getModel()), null, Map.of(), scenario.getModes()),
                        new LemmaProver(new ProofSearch(scenario.getState().getWorkspace(), 1_000_000)));
        if (judgment.deviceRefusal() != null
                || judgment.violations().stream().anyMatch(claim -> claim.rule() == ReasonCode.TAGGED)) {
            return 0;
        }
        Oracle oracle = new Oracle(scenario.getOracleState());
        List<String> expected = Stream.concat(
                        oracle.findBlockingPermits(command).stream(), oracle.findPreemptedPermits(command).stream())
                .map(permit -> "P-" + permit.device())
                .toList();
        assertThat(judgment.conflicts())
                .as(() -> "seed " + seed + ": " + command + "\n" + scenario)
                .map(claim -> claim.permit().permitId())
                .containsAll(expected);
        return expected.size();
    }
}
