package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks {@code prover} for the proof of a claim, and checks it. */
record ClaimChecker(Prover prover, Traversal traversal) {
    boolean isProven(Claim claim) {
        return claim.formula().isConstant(false) || isProven(claim, claim.facts());
    }

    /** Returns whether no world of {@code facts} satisfies {@code formula}, which only serves to save work. */
    boolean isLemmaProven(Formula formula, Facts facts) {
        return isProven(new Claim(Claim.Kind.LEMMA, ReasonCode.PERMIT_CONFLICT, null, facts, formula));
    }

    /** Returns the support of a valid proof of {@code claim}, or null. */
    @Nullable
    Support findSupport(Claim claim) {
        if (claim.formula().isConstant(false)) {
            return Support.EMPTY;
        }
        Support.Recorder recorder = new Support.Recorder();
        return isProven(claim, claim.facts().withRecorder(recorder)) ? new Support(recorder) : null;
    }

    private boolean isProven(Claim claim, Facts facts) {
        return checkProof(claim, facts, prover.findProof(claim))
                || (prover.offersRetry() && checkProof(claim, facts, prover.findProof(claim)));
    }

    private boolean checkProof(Claim claim, Facts facts, List<Step> proof) {
        Step.Selection selection = !proof.isEmpty()
                        && proof.getFirst() instanceof Step.Selection first
                        && claim.kind().allowsSelection(first)
                ? first
                : null;
        return ProofChecker.checkProof(
                claim.formula(),
                WorldSet.ofSelection(facts, selection),
                selection == null ? proof : proof.subList(1, proof.size()),
                traversal,
                prover.getCheckStepLimit());
    }
}
