package io.interlock.core.api;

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
        List<Attestation> attestations)
        implements Resource {
    public static final long LIFETIME_MS = 30_000;

    /** A user's statement that the device's drive is disabled. */
    public record Attestation(String user, String justification) {}

    public Permit withState(PermitState newState, String newDetail) {
        return withState(newState, newDetail, attestations);
    }

    public Permit withState(PermitState newState, String newDetail, List<Attestation> newAttestations) {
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
                newAttestations);
    }
}
