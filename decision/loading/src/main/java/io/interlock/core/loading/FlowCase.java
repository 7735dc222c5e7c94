package io.interlock.core.loading;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The flows of a {@link Scenario}. It is valid as long as its {@link DcLoadFlow} is. */
public final class FlowCase {
    private static final Comparator<BranchLoading> HIGHEST_FIRST =
            Comparator.comparingDouble(BranchLoading::getAfterPercent).reversed();

    final FlowChange change;
    private final DcLoadFlow flow;
    private final FlowNetwork network;
    private final Scenario scenario;

    /** If {@code trippedBranch} trips, the overload {@code loading} results. Its flow before is that after the same trip without the scenario. */
    public record TripOverload(int trippedBranch, BranchLoading loading) {}

    FlowCase(DcLoadFlow flow, Scenario scenario, FlowChange change) {
        this.flow = flow;
        network = flow.network;
        this.scenario = scenario;
        this.change = change;
    }

    /** Returns the MW from the node into the equipment at the power point {@code point}. */
    public double getPowerMw(int point) {
        return change.getFlowMw(network.pointTerminals[point]);
    }

    /** Returns the loading of the most loaded leg of {@code branch}. */
    public BranchLoading getLoading(int branch) {
        return IntStream.range(
                        0,
                        BranchLoading.getDefinition(network.model, branch)
                                .nodes()
                                .size())
                .mapToObj(end -> getEdgeLoading(network.getEdge(network.getBranchTerminal(branch, end)), null))
                .min(HIGHEST_FIRST)
                .orElseThrow();
    }

    /** Returns each branch that the scenario takes above its rating, or to whose overload it adds, with the highest loading first. */
    public List<BranchLoading> listOverloads() {
        return listOverloads(null);
    }

    /**
     * Returns the highest overload after one further trip that the scenario causes or adds to, or null. It tries the {@code
     * maxTripCount} branches whose flow the scenario changes most, and each costs one or two solutions.
     */
    public @Nullable TripOverload findWorstTripOverload(int maxTripCount) {
        TripOverload worst = null;
        for (int branch : listTripCandidates(maxTripCount)) {
            FlowCase tripped = flow.solveScenario(scenario.copy().tripBranch(branch));
            List<BranchLoading> overloads = tripped.listOverloads();
            if (!overloads.isEmpty()
                    && (worst == null || HIGHEST_FIRST.compare(overloads.getFirst(), worst.loading()) < 0)) {
                overloads = tripped.listOverloads(flow.solveScenario(new Scenario().tripBranch(branch)));
                if (!overloads.isEmpty()
                        && (worst == null || HIGHEST_FIRST.compare(overloads.getFirst(), worst.loading()) < 0)) {
                    worst = new TripOverload(branch, overloads.getFirst());
                }
            }
        }
        return worst;
    }

    private int[] listTripCandidates(int maxCount) {
        return IntStream.of(network.edges)
                .filter(edge -> Math.abs(change.getChangeMw(edge)) > getDeadbandMw(edge)
                        && change.getEdgeFlowMw(edge) > getDeadbandMw(edge))
                .boxed()
                .sorted(Comparator.comparingDouble(edge -> -Math.abs(change.getChangeMw(edge))))
                .mapToInt(network::getBranch)
                .distinct()
                .limit(maxCount)
                .toArray();
    }

    private double getDeadbandMw(int edge) {
        return network.model.getPowerPoints().getDeadbandMw(network.points[edge]);
    }

    /** {@code reference} gives the flows before, or is null for the present ones. */
    private List<BranchLoading> listOverloads(@Nullable FlowCase reference) {
        Set<Integer> branches = new HashSet<>();
        return change.listChangedEdges(
                        reference == null ? null : reference.change,
                        Double.POSITIVE_INFINITY,
                        BranchLoading.MIN_INCREASE / 2)
                .intStream()
                .mapToObj(edge -> getEdgeLoading(edge, reference))
                .filter(BranchLoading::isViolation)
                .sorted(HIGHEST_FIRST)
                .filter(loading -> branches.add(loading.branch()))
                .toList();
    }

    /** Returns whether a known edge that the scenario changes, or one of {@code furtherEdges}, is then above its rating. */
    boolean hasOverload(IntList furtherEdges) {
        DataQuality quality = new DataQuality(flow);
        return IntStream.concat(
                        change.listChangedEdges(null, Double.POSITIVE_INFINITY, BranchLoading.MIN_INCREASE / 2)
                                .intStream(),
                        furtherEdges.intStream())
                .anyMatch(edge ->
                        quality.findUnknownPower(edge) == null && change.getEdgeFlowMw(edge) > network.ratingsMw[edge]);
    }

    double getChangeMw(int terminal, @Nullable FlowCase reference) {
        return change.getChangeMw(terminal) - (reference == null ? 0 : reference.change.getChangeMw(terminal));
    }

    BranchLoading getEdgeLoading(int edge, @Nullable FlowCase reference) {
        double beforeMw = reference != null
                ? reference.change.getEdgeFlowMw(edge)
                : change.gainedTerminals.get(edge)
                        ? 0
                        : Math.max(
                                Math.abs(flow.present.getFlowMw(edge)),
                                Math.abs(flow.present.getFlowMw(network.partners[edge])));
        return new BranchLoading(
                network.getBranch(edge), beforeMw, change.getEdgeFlowMw(edge), network.ratingsMw[edge]);
    }
}
