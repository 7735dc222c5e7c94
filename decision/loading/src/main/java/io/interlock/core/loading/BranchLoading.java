package io.interlock.core.loading;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;

/**
 * The flow of a branch, or of one leg of it, before and after a change. Each flow is the greater magnitude of both ends.
 *
 * @param branch the index of a line, or the number of lines plus the index of a transformer
 * @param ratingMw infinite if the model has none
 */
public record BranchLoading(int branch, double beforeMw, double afterMw, double ratingMw) {
    /** A smaller share of a rating is within the deadbands of the measurements, so it adds nothing to an overload. */
    static final double MIN_INCREASE = 0.01;

    /** The highest permitted loading. The excess over 1 keeps rounding from deciding about a branch that is exactly at its rating. */
    static final double MAX_LOADING = 1.0005;

    public static ModelDefinition.Branch getDefinition(GridModel model, int branch) {
        ModelDefinition definition = model.getDefinition();
        return isLine(model, branch)
                ? definition.lines().get(branch)
                : definition.transformers().get(branch - definition.lines().size());
    }

    public static boolean isLine(GridModel model, int branch) {
        return branch < model.getDefinition().lines().size();
    }

    /** Returns an operator's name for {@code branch}, such as "line L-17". */
    public static String describeBranch(GridModel model, int branch) {
        ModelDefinition.Branch definition = getDefinition(model, branch);
        return (isLine(model, branch) ? "line " : "transformer ")
                + IdIndex.getDisplayName(definition.id(), definition.name());
    }

    public double getBeforePercent() {
        return 100 * beforeMw / ratingMw;
    }

    public double getAfterPercent() {
        return 100 * afterMw / ratingMw;
    }

    /** Returns whether the change takes the branch above its rating, or adds to its overload. */
    public boolean isViolation() {
        return computeExcess() > 0;
    }

    /** Returns the share of the rating by which {@code afterMw} would have to fall to be no violation. */
    double computeExcess() {
        return Math.min(afterMw / ratingMw - MAX_LOADING, (afterMw - beforeMw) / ratingMw - MIN_INCREASE);
    }

    BranchLoading addFlow(double furtherMw) {
        return new BranchLoading(branch, beforeMw, afterMw + furtherMw, ratingMw);
    }
}
