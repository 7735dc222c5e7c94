package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The quantifier of the rules for openings: some subset of the outstanding commands, and every value of the unknown
 * readings.
 */
final class CommandSubsets {
    private static final int MAX_COUNTEREXAMPLE_COUNT = 32;

    private final TopologyState state;
    private final @Nullable Movement additionalCommand;
    private boolean hasSearchedUnknowns;

    /** {@code additionalCommand}, if not null, counts as outstanding too. */
    CommandSubsets(TopologyState state, @Nullable Movement additionalCommand) {
        this.state = state;
        this.additionalCommand = additionalCommand;
    }

    /** Returns whether {@code device} is closed after some subset, for every value of the unknown readings. */
    boolean canBeCertainlyClosed(int device) {
        return getState(device, Overlay.EMPTY, Overlay.ALL_INACTIVE) != PointState.INACTIVE;
    }

    /**
     * Returns the state of {@code point}, from {@code subset} if the commands leave a choice. An unknown device with a
     * command counts as moved, since what holds for both of its values also holds for that one.
     */
    PointState getState(int point, Overlay subset, Overlay unknowns) {
        Reading reading = state.getReading(point);
        boolean canBeActive = reading.isActive();
        boolean canBeInactive = !reading.isActive() && !reading.isUnknown();
        for (OutstandingCommand outstanding : state.getOutstanding(point)) {
            canBeActive |= outstanding.command().isClose();
            canBeInactive |= !outstanding.command().isClose();
        }
        if (additionalCommand != null && additionalCommand.device() == point) {
            canBeActive |= additionalCommand.isClose();
            canBeInactive |= !additionalCommand.isClose();
        }
        if (canBeActive != canBeInactive) {
            return PointState.of(canBeActive);
        }
        return (canBeActive ? subset : unknowns).getState(point);
    }

    /**
     * Searches for a subset after which a condition holds for every value of the unknown readings. Each candidate must
     * satisfy it for the values that refuted the earlier ones.
     *
     * @param createCondition returns the condition in the worlds that agree with its argument
     */
    @Nullable
    Finding findForAllUnknowns(ReasonCode rule, Function<Overlay, Condition> createCondition, WitnessSearch search) {
        Function<Overlay, Condition> assumeUnknowns =
                unknowns -> createCondition.apply(point -> getState(point, Overlay.EMPTY, unknowns));
        Condition required =
                allOf(assumeUnknowns.apply(Overlay.ALL_INACTIVE), assumeUnknowns.apply(Overlay.ALL_ACTIVE));
        for (int count = 0; count < MAX_COUNTEREXAMPLE_COUNT; count++) {
            Witness subset = search.findWitness(required);
            if (subset == null) {
                return null;
            }
            if (!subset.isProven()) {
                break;
            }
            hasSearchedUnknowns = true;
            Witness counterexample =
                    search.findWitness(not(createCondition.apply(point -> getState(point, subset, Overlay.EMPTY))));
            if (counterexample == null) {
                return new Finding(rule, required, subset);
            }
            if (!counterexample.isProven()) {
                break;
            }
            required = allOf(required, assumeUnknowns.apply(counterexample));
        }
        return new Finding(rule, required, Witness.UNPROVEN);
    }

    /** Returns whether a search has got as far as the unknown readings. */
    boolean hasSearchedUnknowns() {
        return hasSearchedUnknowns;
    }
}
