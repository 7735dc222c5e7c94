package io.interlock.core.kernel;

import static io.interlock.oracle.TestCommand.closeDevice;
import static io.interlock.oracle.TestCommand.openDevice;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.explain.Verdict;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.testing.KnownBugs;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    private record RegionProver(ProofSearch search, boolean widensRegions) implements Prover {
        @Override
        public List<Step> findProof(Claim claim) {
            return claim.permit() == null ? search.findProof(claim) : List.of();
        }

        @Override
        public boolean requestsWideRegions(Claim conflict) {
            return widensRegions;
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

        assertThat(listUnprovenPermits(scenario, false)).containsOnly("P-INSIDE", "P-OUTSIDE");
        assertThat(listUnprovenPermits(scenario, true)).containsOnly("P-INSIDE");
    }

    @Test
    void refusesAnOpeningWhoseOverridableRuleIsUndecided() {
        Scenario scenario = createScenario(Position.CLOSED, BREAKER_COUNT - 1);
        Command opening = Scenario.toCommand(openDevice("FEED"), scenario.getModel());

        Verdict verdict = scenario.createChecker().withStepLimit(200).checkCommand(opening);

        assertThat(scenario.createChecker().checkCommand(opening).reasons()).isEmpty();
        assertThat(verdict.reasons())
                .allMatch(reason -> reason.undecided() && reason.code().isOpeningRule());
        KnownBugs.expectFailure(
                "known bug 14", () -> assertThat(verdict.approval()).isNotNull());
    }

    private static List<String> listUnprovenPermits(Scenario scenario, boolean widensRegions) {
        CommandRequest request = new CommandRequest(
                Scenario.toCommand(closeDevice("FEED"), scenario.getModel()), null, Map.of(), scenario.getModes());
        Prover prover = new RegionProver(new ProofSearch(scenario.getState().getWorkspace(), 1_000_000), widensRegions);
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
                .addBreaker("OUTSIDE", "a", "b", Position.OPEN);
        IntStream.range(0, BREAKER_COUNT)
                .forEach(index -> builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED));
        Scenario scenario = new Scenario(builder.buildDefinition());
        IntStream.range(firstUnknownIndex, BREAKER_COUNT)
                .forEach(index -> scenario.setReading("B" + index, Reading.STALE));
        return scenario;
    }
}
