package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Support;
import java.util.List;
import java.util.Map;

/** Proves a command's own rules with the logged proofs alone. Those of overrides and of the absence of conflicts are not logged. */
final class LoggedProver implements Prover {
    private final Prover delegate;
    private final Map<ReasonCode, List<Step>> proofs;
    private boolean isLatestProofLogged;

    /** {@code delegate} finds the proofs that the log lacks. */
    LoggedProver(Prover delegate, Map<ReasonCode, List<Step>> proofs) {
        this.delegate = delegate;
        this.proofs = proofs;
    }

    @Override
    public List<Step> findProof(Claim claim) {
        isLatestProofLogged = claim.kind() == Claim.Kind.COMMAND_PASSES;
        return isLatestProofLogged ? proofs.getOrDefault(claim.rule(), List.of()) : delegate.findProof(claim);
    }

    @Override
    public boolean hasReachedWorkLimit(Claim claim) {
        return List.of().equals(proofs.get(claim.rule()));
    }

    @Override
    public long getCheckStepLimit() {
        return isLatestProofLogged ? Long.MAX_VALUE : delegate.getCheckStepLimit();
    }

    @Override
    public boolean offersRetry() {
        return !isLatestProofLogged && delegate.offersRetry();
    }

    @Override
    public int getRegionStepLimit(Claim conflict, SwitchMovement command) {
        return delegate.getRegionStepLimit(conflict, command);
    }

    @Override
    public boolean expectsSupport(Claim claim) {
        return delegate.expectsSupport(claim);
    }

    @Override
    public void reportSupport(Claim claim, Support support) {
        delegate.reportSupport(claim, support);
    }

    @Override
    public boolean requestsPermitProof(Claim conflict) {
        return delegate.requestsPermitProof(conflict);
    }
}
