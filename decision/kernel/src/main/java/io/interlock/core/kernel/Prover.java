package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Support;
import java.util.List;

/**
 * The untrusted source of proofs. Whatever it does, it can cause a refusal, but no unsafe permit, except as
 * {@link #hasReachedWorkLimit} describes. It may also throw.
 */
@FunctionalInterface
public interface Prover {
    /** Returns a proof of {@code claim}, or an empty list. */
    List<Step> findProof(Claim claim);

    /**
     * Returns whether the search for {@code claim} ended with neither a proof nor a violating world. That lifts an
     * overridable opening rule if the kernel finds an unknown reading involved, and no violation on the plain bounds.
     */
    default boolean hasReachedWorkLimit(Claim claim) {
        return false;
    }

    /** Returns whether a timeout, not its own work limit, ended that search. The plain bounds must then refute the rule to lift it. */
    default boolean wasInterrupted(Claim claim) {
        return false;
    }

    /** Reports that the command passes its own rules on the current readings, before the checks that concern other permits. */
    default void reportPassedRules() {}

    /** Returns the steps after which the check rejects the latest proof, because an outdated cut can be open to the whole grid. */
    default long getCheckStepLimit() {
        return Long.MAX_VALUE;
    }

    /** Returns the steps in which the kernel tries to show, without a proof of {@code conflict}, that its permit is too far away. */
    default int getRegionStepLimit(Claim conflict, SwitchMovement command) {
        return 0;
    }

    /** Returns whether the proof of {@code claim}, which concerns a permit, is likely to have a support worth recording. */
    default boolean expectsSupport(Claim claim) {
        return true;
    }

    /** Reports the {@code support} that the check of a proof of {@code claim} has recorded. */
    default void reportSupport(Claim claim, Support support) {}

    /** Reports that {@code conflict} has no proof, and returns whether to ask again for the proof that its permit still passes, and then for its own. */
    default boolean requestsPermitProof(Claim conflict) {
        return false;
    }

    /** Reports that the latest proof is invalid, and returns whether to ask for its claim again. */
    default boolean offersRetry() {
        return false;
    }

    /** Returns whether {@code conflict}, which refuses the command, makes a search for further conflicts useless. */
    default boolean endsSearch(Claim conflict) {
        return true;
    }
}
