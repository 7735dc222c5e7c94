package io.interlock.modelimport.assembly;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoublePredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reactances, limits and powers that a reader has found, by the id of their equipment. NaN stands for a missing value. */
public final class LoadingData {
    private final Map<String, List<End>> endsByBranch = new HashMap<>();
    private final Map<String, Double> activePowersMwById = new HashMap<>();
    private final Map<String, Double> maxPowersMwBySource = new HashMap<>();

    /**
     * One end of a branch, with its permanent limits.
     *
     * @param reactanceOhm of its leg in the branch's star equivalent, at the voltage of the first end
     * @param ratedMva the nameplate power, which applies only without a limit
     */
    public record End(double reactanceOhm, double limitMw, double limitAmperes, double ratedMva) {
        /** A current counts at nominal voltage, and an apparent power as active power. */
        private double computeRatingMw(Node node) {
            double lowestMw =
                    selectLowestLimit(DoubleStream.of(limitMw, Math.sqrt(3) * node.nominalKv() * limitAmperes / 1000));
            return Double.isNaN(lowestMw) ? ratedMva : lowestMw;
        }
    }

    /** Returns the lowest positive one of {@code limits}, or NaN. Exports write 0 for a limit that is not set. */
    public static double selectLowestLimit(DoubleStream limits) {
        return limits.filter(limit -> limit > 0).min().orElse(Double.NaN);
    }

    /** {@code ends} must have the order of the equipment's nodes. */
    public void setEnds(String branchId, List<End> ends) {
        endsByBranch.put(branchId, ends);
    }

    /** {@code powerMw} is positive from the grid into the load or source. */
    public void setActivePower(String id, double powerMw) {
        activePowersMwById.put(id, powerMw);
    }

    public void setMaxPower(String sourceId, double powerMw) {
        maxPowersMwBySource.put(sourceId, powerMw);
    }

    /** Removes the powers, because their unit is unknown. Reactances and currents have no prefix in any export. */
    void removePowers() {
        endsByBranch.replaceAll((id, ends) -> ends.stream()
                .map(end -> new End(end.reactanceOhm, Double.NaN, end.limitAmperes, Double.NaN))
                .toList());
        activePowersMwById.clear();
        maxPowersMwBySource.clear();
    }

    Branch createBranch(Equipment item, List<String> nodeIds, Map<String, Node> nodesById) {
        List<End> ends = endsByBranch.get(item.id());
        // Merged ends no longer match their values.
        if (ends == null || ends.size() != nodeIds.size() || !nodeIds.equals(item.nodes())) {
            return new Branch(item.id(), item.name(), nodeIds);
        }
        double[] ratingsMw = IntStream.range(0, ends.size())
                .mapToDouble(index ->
                        ends.get(index).computeRatingMw(Objects.requireNonNull(nodesById.get(nodeIds.get(index)))))
                .toArray();
        if (ends.size() == 2) {
            return new Branch(
                    item.id(),
                    item.name(),
                    nodeIds,
                    findReactance(ends.getFirst().reactanceOhm + ends.getLast().reactanceOhm),
                    findPower(selectLowestLimit(DoubleStream.of(ratingsMw)), rating -> rating > 0),
                    null);
        }
        List<BranchEnd> legs = IntStream.range(0, ends.size())
                .mapToObj(index -> new BranchEnd(
                        findReactance(ends.get(index).reactanceOhm), findPower(ratingsMw[index], rating -> rating > 0)))
                .toList();
        boolean hasValue = legs.stream().anyMatch(leg -> leg.reactanceOhm() != null || leg.ratingMw() != null);
        return new Branch(item.id(), item.name(), nodeIds, null, null, hasValue ? legs : null);
    }

    @Nullable
    Double findActivePowerMw(String loadId) {
        return findPower(activePowersMwById.getOrDefault(loadId, Double.NaN), power -> true);
    }

    @Nullable
    Double findOutputMw(String sourceId) {
        // A negation would turn 0 into -0.
        return findPower(0 - activePowersMwById.getOrDefault(sourceId, Double.NaN), power -> true);
    }

    @Nullable
    Double findMaxPowerMw(String sourceId) {
        return findPower(maxPowersMwBySource.getOrDefault(sourceId, Double.NaN), power -> power >= 0);
    }

    private static @Nullable Double findReactance(double reactanceOhm) {
        return Double.isFinite(reactanceOhm) ? reactanceOhm : null;
    }

    /** Exports write a huge number for a power without a limit. */
    private static @Nullable Double findPower(double powerMw, DoublePredicate isValid) {
        return Math.abs(powerMw) <= ModelDefinition.MAX_POWER_MW && isValid.test(powerMw) ? powerMw : null;
    }
}
