package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to dispatch one command once.
 *
 * @param networkVersion the version that the command was checked against
 * @param issuedAtWallTimeMs a label in Unix milliseconds
 * @param expiresAtLogTimeMs the log time at which the permit expires unless it was dispatched
 * @param detail the cause of the current state, or empty
 * @param attestations the signatures on the release of an IN_DOUBT permit
 * @param preemptedBy the opening that voided this permit, or null
 * @param orderStep the step of a switching order that it is for, or null
 */
public record Permit(
        String id,
        PermitState state,
        String decisionId,
        String holder,
        String station,
        String device,
        Action action,
        boolean synchronize,
        @Nullable String overrideId,
        long networkVersion,
        long issuedAtWallTimeMs,
        long expiresAtLogTimeMs,
        String detail,
        List<Attestation> attestations,
        @SinceLevel(2) @Nullable Preemption preemptedBy,
        @SinceLevel(value = 3, omittable = true) @Nullable Step orderStep)
        implements Resource {
    public static final long LIFETIME_MS = 30_000;

    /** A user's statement that the device's drive is disabled. */
    public record Attestation(String user, String justification) {}

    /** The decision that permitted {@code user} to open {@code device}. */
    public record Preemption(String user, String device, String decisionId) {}

    /** The step with {@code number}, counted from 1, of a switching order. */
    public record Step(String orderId, int number) {}

    public Permit markPreempted(Preemption preemption, String newDetail) {
        return createCopy(PermitState.VOIDED, newDetail, attestations, preemption);
    }

    public Permit withState(PermitState newState, String newDetail) {
        return withState(newState, newDetail, attestations);
    }

    public Permit withState(PermitState newState, String newDetail, List<Attestation> newAttestations) {
        return createCopy(newState, newDetail, newAttestations, preemptedBy);
    }

    private Permit createCopy(
            PermitState newState,
            String newDetail,
            List<Attestation> newAttestations,
            @Nullable Preemption preemption) {
        return new Permit(
                id,
                newState,
                decisionId,
                holder,
                station,
                device,
                action,
                synchronize,
                overrideId,
                networkVersion,
                issuedAtWallTimeMs,
                expiresAtLogTimeMs,
                newDetail,
                newAttestations,
                preemption,
                orderStep);
    }
}
