package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.TestCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three replicas with separate caches take turns as the leader. Their contexts jump between versions, abandon checks and skip
 * verifications. The leader must preempt what the oracle does, and no follower may expect more. {@code -Dagreement.seeds=N} scales it.
 */
class ReplicaAgreementTest {
    private static final long SEED_COUNT = Long.getLong("agreement.seeds", 200);
    private static final int COMMANDS_PER_SEED = 60;

    /** The low ones select the coarse regions and the permit index, which small networks do not need. */
    private static final int[] NODE_STEP_LIMITS = {1, 4, 16, 512};

    /** The oracle's work doubles with each. */
    private static final int MAX_UNCERTAIN_POINT_COUNT = 7;

    @Test
    void leaderPreemptsWhatTheOracleAndEachFollowerExpect() {
        long preemptionCount = RandomScenario.streamSeeds(SEED_COUNT)
                .parallel()
                .map(ReplicaAgreementTest::runSeed)
                .sum();

        assertThat(preemptionCount).isGreaterThan(SEED_COUNT / 5);
    }

    /** Returns the number of preempted permits. */
    private static long runSeed(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        RandomScenario generator = new RandomScenario(seed, random.nextInt(1, 4));
        Scenario scenario = generator.getScenario();
        GridModel model = scenario.getModel();
        int nodeStepLimit = NODE_STEP_LIMITS[random.nextInt(NODE_STEP_LIMITS.length)];
        List<TestReplica> replicas = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            replicas.add(new TestReplica(model, scenario.getModes(), nodeStepLimit, random));
        }
        List<NetworkVersion> versions = new ArrayList<>();
        long preemptionCount = 0;
        for (int step = 0; step < COMMANDS_PER_SEED; step++) {
            generator.changeTags();
            TestCommand generated = generator.generateCommand();
            Switch device = model.getSwitch(random.nextInt(model.getSwitchCount()));
            TestCommand testCommand = device.kind().isLoadBreaking() ? TestCommand.openDevice(device.id()) : generated;
            Command command = Scenario.toCommand(testCommand, model);
            Collections.rotate(replicas, random.nextInt(12) == 0 ? 1 : 0);
            versions.add(scenario.getState().publishNetwork());
            if (random.nextInt(4) == 0) {
                replicas.get(random.nextInt(3)).abandonCheck(versions.get(random.nextInt(versions.size())), command);
            }

            Verdict verdict = replicas.getFirst().checkCommand(versions.getLast(), command);

            if (verdict.approval() != null) {
                String description = "seed " + seed + ", step " + step + ", " + testCommand;
                assertConflictsOfOracle(scenario, testCommand, verdict, description);
                Verdict verified = replicas.get(random.nextInt(1, 3))
                        .verifyCommand(versions.getLast(), command, verdict.approval());
                assertThat(verified.approval()).as(description).isNotNull();
                assertThat(listPreemptedIds(verified)).as(description).isSubsetOf(listPreemptedIds(verdict));
                preemptionCount += verdict.preemptions().size();
            }
            if (testCommand.equals(generated)) {
                generator.recordOutcome(generated, verdict.approval() != null);
            }
        }
        return preemptionCount;
    }

    private static void assertConflictsOfOracle(
            Scenario scenario, TestCommand command, Verdict verdict, String description) {
        long uncertainCount = IntStream.range(0, scenario.getModel().getPoints().size())
                .filter(point -> scenario.getState().getReading(point).isUnknown()
                        || !scenario.getState().getOutstanding(point).isEmpty())
                .count();
        if (uncertainCount <= MAX_UNCERTAIN_POINT_COUNT) {
            Oracle oracle = new Oracle(scenario.getOracleState());
            assertThat(oracle.findBlockingPermits(command)).as(description).isEmpty();
            assertThat(oracle.findPreemptedPermits(command).stream().map(permit -> "P-" + permit.device()))
                    .as(description)
                    .isSubsetOf(listPreemptedIds(verdict));
        }
    }

    private static List<String> listPreemptedIds(Verdict verdict) {
        return verdict.preemptions().stream().map(Verdict.Preemption::permitId).toList();
    }
}
