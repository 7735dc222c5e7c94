package io.interlock.core.kernel;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import org.jspecify.annotations.Nullable;

/**
 * A statement that the kernel needs a proof of: no world of {@code facts} satisfies {@code formula}.
 *
 * @param permit the outstanding permit that the claim is about, or null if it concerns only the new command
 */
public record Claim(Kind kind, ReasonCode rule, @Nullable OutstandingCommand permit, Facts facts, Formula formula) {
    /** What a proof shows. */
    public enum Kind {
        /** The command does not violate the rule. */
        COMMAND_PASSES,
        /** The command violates the overridden rule for no load or disconnector but those of the override. */
        NO_FURTHER_ELEMENT,
        /** For some positions of the permitted devices, the command violates the rule whatever the unknown readings are. */
        INDEPENDENT_OF_UNKNOWNS,
        /** The permit does not violate the rule. This only serves the {@link PermitIndex}. */
        PERMIT_PASSES,
        /** The permit does not violate the rule with the command outstanding too. */
        PERMIT_STILL_PASSES,
        /** The dispatched opening passes the holds with the new opening completed. */
        PASSES_AFTER_OPENING,
        /** The command does not violate the state rule with live sensors taken as unknown. */
        PASSES_WITHOUT_SENSORS,
        /** The close does not newly load the permit's disconnector, even after a reclose of a later trip. */
        PASSES_AFTER_RECLOSE,
        /** A fact about the surroundings of the command, which spares the proofs for many permits. */
        LEMMA,
        /** The command does not endanger the permit. */
        NO_CONFLICT,
        /** For some positions of the permitted devices, the permit violates the rule without the command too. */
        ALREADY_VIOLATED;

        /** Returns whether a further permit can make such a claim true. For all others it only adds worlds to refute. */
        boolean assertsViolation() {
            return this == INDEPENDENT_OF_UNKNOWNS || this == ALREADY_VIOLATED;
        }

        /** A proof of a violation may select the executed permits, and a proof of its absence the unknown values. */
        boolean allowsSelection(Step.Selection selection) {
            return assertsViolation() == (selection instanceof Step.PermitPositions);
        }
    }

    Claim withFormula(Kind newKind, Formula newFormula) {
        return new Claim(newKind, rule, permit, facts, newFormula);
    }

    /** For a conflict, returns whether {@code movement} voids the permit instead of being refused for it. */
    public boolean isPreemptedBy(SwitchMovement movement) {
        return movement.isOpening() && !requireNonNull(permit).isDispatched();
    }
}
