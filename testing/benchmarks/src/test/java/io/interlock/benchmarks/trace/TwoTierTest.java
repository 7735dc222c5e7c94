package io.interlock.benchmarks.trace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.prover.search.SearchAttempt;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays a trace through both tiers, with a worker whose state lags, and compares with a search without tiers. */
class TwoTierTest {
    @ParameterizedTest
    @CsvSource({"half-silent-crowded, 5", "mostly-silent-crowded, 500"})
    void outdatedHintsNeverChangeAVerdict(String traceName, int laggingChangeCount) throws IOException {
        Trace trace = Trace.readFile(Path.of("traces", traceName + Trace.FILE_SUFFIX), null);
        TopologyState leader = Grids.createNormalState(trace.model());
        TopologyState worker = leader.copy();
        TopologyState reference = Grids.createNormalState(trace.model());
        ArrayDeque<Trace.Change> laggingChanges = new ArrayDeque<>();
        int hardCount = 0;
        int validatedCount = 0;
        for (Trace.Event event : trace.events()) {
            if (event instanceof Trace.Change change) {
                change.action().accept(leader);
                change.action().accept(reference);
                laggingChanges.add(change);
                if (laggingChanges.size() > laggingChangeCount) {
                    laggingChanges.remove().action().accept(worker);
                }
            } else if (event instanceof Trace.Request request && isHard(leader, request)) {
                hardCount++;
                SearchHints hints = new SearchHints();
                hints.recordSearches(worker.getWorkspace(), () -> decideRequest(worker, request));
                Verdict verdict = SearchAttempt.withHints(hints, false)
                        .runCheck(leader.getWorkspace(), () -> decideRequest(leader, request));
                if (verdict != null) {
                    validatedCount++;
                    assertAgreement(request.command(), verdict, decideRequest(reference, request));
                }
            }
        }

        assertThat(validatedCount).isPositive().isGreaterThan(hardCount / 2);
    }

    @Test
    void limitedLastAttemptSkipsTheRemainingHintsAndStaysSound() throws IOException {
        Trace trace = Trace.readFile(Path.of("traces", "half-silent-crowded" + Trace.FILE_SUFFIX), null);
        TopologyState state = Grids.createNormalState(trace.model());
        int shortenedCount = 0;
        for (Trace.Event event : trace.events()) {
            if (event instanceof Trace.Change change) {
                change.action().accept(state);
            } else if (event instanceof Trace.Request request
                    && request.command().isClose()) {
                SearchHints hints = new SearchHints();
                hints.recordSearches(state.getWorkspace(), () -> decideRequest(state, request));
                long firstStep = state.getWorkMeter().getStepCount();
                Verdict complete = requireNonNull(SearchAttempt.withHints(hints, true)
                        .runCheck(state.getWorkspace(), () -> decideRequest(state, request)));
                long middleStep = state.getWorkMeter().getStepCount();
                Verdict limited = requireNonNull(SearchAttempt.createLimitedLast(hints, 300)
                        .runCheck(state.getWorkspace(), () -> decideRequest(state, request)));
                if (complete.approval() == null) {
                    assertThat(limited.approval()).isNull();
                } else if (limited.approval() == null) {
                    assertThat(limited.reasons()).isNotEmpty().allMatch(Reason::undecided);
                    shortenedCount += state.getWorkMeter().getStepCount() - middleStep < middleStep - firstStep ? 1 : 0;
                }
            }
        }
        assertThat(shortenedCount).isPositive();
    }

    /** The limit is a quarter of that of {@link SearchAttempt#FIRST}, which few requests of these traces reach. */
    private static boolean isHard(TopologyState state, Trace.Request request) {
        try {
            state.getWorkMeter().runWithin(10_000, () -> decideRequest(state, request));
            return false;
        } catch (WorkMeter.LimitExceededException e) {
            return true;
        }
    }

    private static void assertAgreement(Command command, Verdict actual, Verdict expected) {
        if (actual.reasons().stream().noneMatch(Reason::undecided)
                && expected.reasons().stream().noneMatch(Reason::undecided)) {
            assertThat(actual.approval() == null).as("%s", command).isEqualTo(expected.approval() == null);
            assertThat(actual.reasons().stream().flatMap(reason -> reason.loads().stream()))
                    .as("%s", command)
                    .containsExactlyElementsOf(expected.reasons().stream()
                            .flatMap(reason -> reason.loads().stream())
                            .toList());
        }
    }

    private static Verdict decideRequest(TopologyState state, Trace.Request request) {
        return Grids.decideCommand(
                new CommandEvaluator(state, RuleModes.DEFAULTS, point -> 100),
                state.getModel(),
                request.command(),
                request.permitId());
    }
}
