package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything of one {@code code} at one station that needs an operator's attention. As in IEC 62682, its condition
 * ({@code state}) and its acknowledgement are independent, and it is listed until the first has ended and the second is given.
 *
 * @param station {@link #NO_STATION} for a lost gateway or replica
 * @param points the ids of the switches and sensors concerned
 * @param elements the ids of the loads, tags, gateways or replicas concerned
 * @param message describes the latest occurrence
 * @param raisedAtWallTimeMs the time of the latest occurrence
 * @param networkVersion the version of the latest occurrence
 * @param acknowledgedBy the operator who acknowledged the latest occurrence
 * @param attestations the signatures on clearing it
 * @param priority null, like {@code firstRaisedAtWallTimeMs}, if it was last raised below {@link #LIFE_CYCLE_LEVEL}
 * @param clearedAtWallTimeMs when it returned to normal, or two operators cleared it
 * @param returnedIds the latest points and elements that returned to normal before the others
 * @param circuits by breaker id, the lines, transformers or loads that its trip disconnected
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
        List<Permit.Attestation> attestations,
        @SinceLevel(value = 3, omittable = true) @Nullable Priority priority,
        @SinceLevel(value = 3, omittable = true) @Nullable Long firstRaisedAtWallTimeMs,
        @SinceLevel(value = 3, omittable = true) @Nullable Long acknowledgedAtWallTimeMs,
        @SinceLevel(value = 3, omittable = true) @Nullable Long clearedAtWallTimeMs,
        @SinceLevel(value = 3, omittable = true) List<String> returnedIds,
        @SinceLevel(value = 3, omittable = true) Map<String, String> circuits)
        implements Resource {
    /** Below this format level, an alarm ends with its condition or, if it is an occurrence, with its acknowledgement. */
    public static final int LIFE_CYCLE_LEVEL = 3;

    public static final String NO_STATION = "";

    /** The condition of an alarm. */
    public enum State {
        ACTIVE,
        /** An operator acknowledged an alarm that has no {@linkplain AlarmCode#hasCondition condition}. */
        ACKNOWLEDGED,
        /** Two operators cleared it. */
        CLEARED,
        /** It returned to normal. */
        WITHDRAWN
    }

    /** The urgency of an operator's response, in decreasing order. */
    public enum Priority {
        /** A crew may be in danger. */
        CRITICAL,
        HIGH,
        MEDIUM,
        LOW
    }

    /** Returns whether it is active, or has returned to normal without an acknowledgement. */
    public boolean isListed() {
        return state == State.ACTIVE
                || (state == State.WITHDRAWN && clearedAtWallTimeMs != null && acknowledgedBy == null);
    }

    /** Returns its points and elements. */
    public List<String> listSubjects() {
        return Stream.concat(points.stream(), elements.stream()).toList();
    }

    public Alarm withState(State newState, List<Permit.Attestation> newAttestations, @Nullable Long clearedAtMs) {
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
                acknowledgedBy,
                newAttestations,
                priority,
                firstRaisedAtWallTimeMs,
                acknowledgedAtWallTimeMs,
                clearedAtMs,
                returnedIds,
                circuits);
    }

    public Alarm withAcknowledgement(State newState, String user, @Nullable Long wallTimeMs) {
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
                user,
                attestations,
                priority,
                firstRaisedAtWallTimeMs,
                wallTimeMs,
                clearedAtWallTimeMs,
                returnedIds,
                circuits);
    }

    public Alarm withSubjects(
            List<String> newPoints,
            List<String> newElements,
            List<String> newReturnedIds,
            Map<String, String> newCircuits) {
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
                attestations,
                priority,
                firstRaisedAtWallTimeMs,
                acknowledgedAtWallTimeMs,
                clearedAtWallTimeMs,
                newReturnedIds,
                newCircuits);
    }
}
