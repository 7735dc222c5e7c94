package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything of one {@code code} at one station that needs an operator's attention.
 *
 * @param points the ids of the switches and sensors concerned
 * @param elements the ids of the loads, tags or gateways concerned
 * @param message describes the latest occurrence
 * @param networkVersion the version of the latest occurrence
 * @param acknowledgedBy the operator who acknowledged the latest occurrence
 * @param attestations the signatures on clearing it
 */
@SinceLevel(2)
public record Alarm(
        String id,
        AlarmCode code,
        State state,
        String station,
        List<String> points,
        List<String> elements,
        String message,
        long raisedAtWallTimeMs,
        long networkVersion,
        @Nullable String acknowledgedBy,
        List<Permit.Attestation> attestations)
        implements Resource {
    /** A stage in the life cycle of an alarm. All but the first are final. */
    public enum State {
        ACTIVE,
        /** An operator acknowledged an {@linkplain AlarmCode#isOccurrence occurrence}. */
        ACKNOWLEDGED,
        /** Two operators cleared it. */
        CLEARED,
        /** Its cause ended. */
        WITHDRAWN
    }

    public Alarm withState(
            State newState, @Nullable String newAcknowledgedBy, List<Permit.Attestation> newAttestations) {
        return new Alarm(
                id,
                code,
                newState,
                station,
                points,
                elements,
                message,
                raisedAtWallTimeMs,
                networkVersion,
                newAcknowledgedBy,
                newAttestations);
    }

    public Alarm withSubjects(List<String> newPoints, List<String> newElements) {
        return new Alarm(
                id,
                code,
                state,
                station,
                newPoints,
                newElements,
                message,
                raisedAtWallTimeMs,
                networkVersion,
                acknowledgedBy,
                attestations);
    }
}
