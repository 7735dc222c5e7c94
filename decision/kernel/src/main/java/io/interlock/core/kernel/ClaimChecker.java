package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks {@code prover} for the proof of a claim, and checks it. {@code provenViolations} receives those that assert one. */
record ClaimChecker(Prover prover, Traversal traversal, Set<Authorization.ProvenViolation> provenViolations) {
    ClaimChecker(Prover prover, Traversal traversal) {
        this(prover, traversal, new HashSet<>());
    }

    boolean isProven(Claim claim) {
        boolean isProven = claim.formula().isConstant(false) || findProvenFacts(claim, false) != null;
        if (isProven && claim.kind().assertsViolation()) {
            provenViolations.add(new Authorization.ProvenViolation(
                    claim.rule(), claim.permit(), claim.facts().checkVersion()));
        }
        return isProven;
    }

    /** Returns whether no world of {@code facts} satisfies {@code formula}, which only serves to save work. */
    boolean isLemmaProven(Formula formula, Facts facts) {
        return isProven(new Claim(Claim.Kind.LEMMA, ReasonCode.PERMIT_CONFLICT, null, facts, formula));
    }

    /** Returns the support of a valid proof of {@code claim}, or null. */
    @Nullable
    Support findSupport(Claim claim) {
        if (!prover.expectsSupport(claim)) {
            return isProven(claim) ? Support.UNWATCHABLE : null;
        }
        Support support = recordSupport(claim);
        if (support != null) {
            prover.reportSupport(claim, support);
        }
        return support;
    }

    /** As {@link #findSupport}, whether or not the prover expects a support. */
    @Nullable
    Support recordSupport(Claim claim) {
        Facts facts = claim.formula().isConstant(false) ? claim.facts() : findProvenFacts(claim, true);
        if (facts == null) {
            return null;
        }
        Support.Recorder recorder = facts.recorder();
        return recorder == null ? Support.EMPTY : new Support(recorder);
    }

    /** Returns the view on which a proof of {@code claim} was valid, or null. It records the reads of no other proof. */
    private @Nullable Facts findProvenFacts(Claim claim, boolean recordsReads) {
        for (int attempt = 0; attempt == 0 || (attempt == 1 && prover.offersRetry()); attempt++) {
            List<Step> proof = prover.findProof(claim);
            Facts facts = recordsReads ? claim.facts().withRecorder(traversal.resetRecorder()) : claim.facts();
            WorldSet worlds = new WorldSet(facts);
            Step first = proof.isEmpty() ? null : proof.getFirst();
            if (first instanceof Step.Selection selection && claim.kind().allowsSelection(selection)) {
                worlds = WorldSet.ofSelection(facts, selection);
                proof = proof.subList(1, proof.size());
            }
            if (ProofChecker.checkProof(claim.formula(), worlds, proof, traversal, prover.getCheckStepLimit())) {
                return facts;
            }
        }
        return null;
    }
}
