package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A violated rule, with the condition of its violation and a world that satisfies the condition. */
record Finding(ReasonCode rule, Condition condition, Witness witness) {
    /** Returns a finding if some world satisfies one of {@code violations}. */
    static @Nullable Finding searchAny(ReasonCode rule, List<Condition> violations, WitnessSearch search) {
        Finding best = null;
        for (int index = 0; index < violations.size() && !endsSearch(best, search); index++) {
            Witness witness = search.findWitness(violations.get(index));
            if (witness != null) {
                best = selectStronger(
                        best, new Finding(rule, Condition.anyOf(violations.toArray(Condition[]::new)), witness));
            }
        }
        return best;
    }

    /** Returns whether no further search can improve on {@code finding}. */
    static boolean endsSearch(@Nullable Finding finding, WitnessSearch search) {
        return isProven(finding) || (finding != null && search.isBudgetSpent());
    }

    private static boolean isProven(@Nullable Finding finding) {
        return finding != null && finding.witness().isProven();
    }

    /** Prefers a proven finding to an unproven one, and that to none. */
    static @Nullable Finding selectStronger(@Nullable Finding first, @Nullable Finding second) {
        return first == null || isProven(second) ? second : first;
    }
}
