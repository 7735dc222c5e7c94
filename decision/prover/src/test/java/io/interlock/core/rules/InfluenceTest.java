package io.interlock.core.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.rules.oracle.RandomScenario;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Tests that no filter discards a conflict, on every pair of switches of random networks. That reaches rare conflicts
 * far sooner than random commands do. {@code -Drules.seeds=N} scales the number of networks.
 */
class InfluenceTest {
    private static final long SEED_COUNT = Long.getLong("rules.seeds", 3_000);
    private static final long UNLIMITED_STEPS = 1_000_000_000;

    @Test
    void keepsEveryRuleThatAPermitGains() {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .parallel()
                        .map(InfluenceTest::checkNetwork)
                        .sum())
                .isGreaterThan(SEED_COUNT);
    }

    /** Returns the number of gained violations. */
    private static long checkNetwork(long seed) {
        TopologyState state = new RandomScenario(seed).getScenario().getState();
        SplittableRandom random = new SplittableRandom(~seed);
        int switchCount = state.getModel().getSwitchCount();
        long gainCount = 0;
        for (int permitDevice = 0; permitDevice < switchCount; permitDevice++) {
            Command permit = new Command(permitDevice, random.nextInt(3) == 0 ? Action.OPEN : Action.CLOSE, false);
            state.putOutstanding(OutstandingCommand.ofIssued("P", "alice", permit));
            for (int device = 0; device < switchCount; device++) {
                Reading reading = state.getReading(device);
                Movement movement = Movement.of(
                        state.getModel(),
                        new Command(device, reading == Reading.OPEN ? Action.CLOSE : Action.OPEN, false));
                if (device != permitDevice && (!reading.isUnknown() || movement.isLoadBreakingOpen())) {
                    gainCount +=
                            checkPair(seed, new WhatIf(state, device), movement, Movement.of(state.getModel(), permit));
                }
            }
            state.removeOutstanding(permitDevice, "P");
        }
        return gainCount;
    }

    private static int checkPair(long seed, WhatIf whatIf, Movement movement, Movement permit) {
        // Zones are used only once a check has become costly.
        whatIf.getPathSearch().countSteps(1_000);
        RuleInfluence influence = new RuleInfluence(whatIf, movement);
        WitnessSearch search = new WitnessSearch(whatIf, UNLIMITED_STEPS, UNLIMITED_STEPS);
        HazardRules moved = HazardRules.ofPermit(whatIf, permit, movement, true, Overlay.EMPTY);
        HazardRules unmoved = HazardRules.ofPermit(whatIf, permit, movement, false, Overlay.EMPTY);
        int gainCount = 0;
        for (ReasonCode rule : ApplicableRules.listRules(permit)) {
            if (rule.isOpeningRule() || rule == ReasonCode.UNDEFINED_AREA) {
                continue;
            }
            Condition wasSafe =
                    Condition.not(Condition.anyOf(unmoved.listViolations(rule).toArray(Condition[]::new)));
            for (int device : moved.listTargets(rule)) {
                if (search.findWitness(Condition.allOf(moved.createViolation(rule, device), wasSafe)) != null) {
                    gainCount++;
                    assertThat(IntList.of(Influence.findPermitDevices(whatIf, movement, true))
                                            .contains(permit.device())
                                    && influence.canCauseViolation(permit, rule)
                                    && (rule != ReasonCode.DISCONNECTOR_IN_TRAVEL
                                            || influence.canCauseLoading(permit, device)))
                            .as("seed %d: %s makes %s violate %s", seed, movement, permit, rule)
                            .isTrue();
                }
            }
        }
        return gainCount;
    }
}
