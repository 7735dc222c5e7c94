package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Step;
import java.util.List;

/** The untrusted source of proofs. Whatever it does, it can cause a refusal, but no unsafe permit. It may also throw. */
@FunctionalInterface
public interface Prover {
    /** Returns a proof of {@code claim}, or an empty list. */
    List<Step> findProof(Claim claim);

    /** Returns the steps after which the check rejects the latest proof, because an outdated cut can be open to the whole grid. */
    default long getCheckStepLimit() {
        return Long.MAX_VALUE;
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
