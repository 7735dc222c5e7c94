package io.interlock.core.planning;

import io.interlock.core.api.Risk;
import io.interlock.core.loading.BranchLoading;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.FlowCase;
import io.interlock.core.loading.FlowCase.TripOverload;
import io.interlock.core.loading.Scenario;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the worst overload after one further trip, among a few trips. The model must have ratings. */
final class TripOverloads {
    /** Each costs one or two solutions of the grid. */
    private static final int MAX_TRIP_COUNT = 16;

    /** With 16, a preview of a breaker took over 20 ms at 4,200 stations. journal/planning-limits.md has what this misses. */
    private static final int LARGE_PREVIEW_TRIP_COUNT = 6;

    private static final int LARGE_BRANCH_COUNT = 4_000;

    /** A restoration changes the flows in a whole region. */
    private static final int MAX_RESTORATION_TRIP_COUNT = 64;

    private TripOverloads() {}

    /** Tries the branches whose flow {@code scenario} changes most, and counts only an overload that it causes or adds to. */
    static Stream<Risk> assessScenario(InterlockState state, Scenario scenario, boolean isPreview) {
        int tripCount = isPreview && countBranches(state.getModel()) > LARGE_BRANCH_COUNT
                ? LARGE_PREVIEW_TRIP_COUNT
                : MAX_TRIP_COUNT;
        return createRisk(
                state.getModel(),
                () -> DcLoadFlow.of(state.getTopology(), state.getPowerReadings())
                        .solveScenario(scenario)
                        .findWorstTripOverload(tripCount));
    }

    /** Tries the most loaded branches with an end at one of {@code restoredNodes}. */
    static Stream<Risk> assessRestoration(Study study, BitSet restoredNodes) {
        GridModel model = study.getGraph().getModel();
        return createRisk(model, () -> {
            DcLoadFlow flows = study.computeFlows();
            FlowCase present = flows.solveScenario(new Scenario());
            return IntStream.range(0, countBranches(model))
                    .filter(branch -> BranchLoading.getDefinition(model, branch).nodes().stream()
                            .mapToInt(model.getNodes()::requireIndex)
                            .anyMatch(restoredNodes::get))
                    .mapToObj(present::getLoading)
                    .sorted(Comparator.comparingDouble(loading -> -loading.getAfterPercent()))
                    .limit(MAX_RESTORATION_TRIP_COUNT)
                    .flatMap(tripped ->
                            flows.solveScenario(new Scenario().tripBranch(tripped.branch())).listOverloads().stream()
                                    .limit(1)
                                    .map(loading -> new TripOverload(tripped.branch(), loading)))
                    .max(Comparator.comparingDouble(
                            overload -> overload.loading().getAfterPercent()))
                    .orElse(null);
        });
    }

    private static Stream<Risk> createRisk(GridModel model, Supplier<@Nullable TripOverload> search) {
        return Stream.ofNullable(search.get()).map(overload -> {
            BranchLoading loading = overload.loading();
            double percent = Math.ceil(loading.getAfterPercent());
            return new Risk(
                    Risk.Kind.OVERLOAD_AFTER_TRIP,
                    "A further trip of %s would take %s to %d%% of its rating."
                            .formatted(
                                    BranchLoading.describeBranch(model, overload.trippedBranch()),
                                    BranchLoading.describeBranch(model, loading.branch()),
                                    (long) percent),
                    BranchLoading.getDefinition(model, overload.trippedBranch()).id(),
                    List.of(),
                    BranchLoading.getDefinition(model, loading.branch()).id(),
                    percent);
        });
    }

    private static int countBranches(GridModel model) {
        return model.getDefinition().lines().size()
                + model.getDefinition().transformers().size();
    }
}
