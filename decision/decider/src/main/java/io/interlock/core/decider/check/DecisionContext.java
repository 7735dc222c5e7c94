package io.interlock.core.decider.check;

import io.interlock.core.api.Permit;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.User;
import io.interlock.core.state.IdType;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EncodedProof;
import io.interlock.core.state.table.NetworkTables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one decision, and the checks that all kinds of request share. No timer is due at {@code logTimeMs}. The
 * {@code searchResults} determine the version that a decision names.
 */
public record DecisionContext(
        InterlockState state,
        ArchiveLookup archive,
        long logTimeMs,
        long wallTimeMs,
        @Nullable EncodedProof loggedProof,
        SearchResults searchResults) {
    public static final int MAX_NAME_LENGTH = 256;
    public static final int MAX_TEXT_LENGTH = 2_000;

    public DecisionContext(InterlockState state, ArchiveLookup archive, long logTimeMs, long wallTimeMs) {
        this(state, archive, logTimeMs, wallTimeMs, null, new SearchResults(state.getVersion(), logTimeMs));
    }

    public static void validateText(String field, String value, int maxLength) {
        if (value.isBlank()) {
            throw RejectedException.createInvalid(field + " must not be blank");
        }
        validateLength(field, value.length(), maxLength);
    }

    public static void validateLength(String field, long length, int maxLength) {
        if (length > maxLength) {
            throw RejectedException.createInvalid(field + " has " + length + " characters; the limit is " + maxLength);
        }
    }

    public static void requireCapacity(String elements, long count, int limit) {
        if (count >= limit) {
            throw RejectedException.createConflict("The limit of " + limit + " " + elements + " is reached");
        }
    }

    /** Requires the right to operate in at least one of {@code stations}. */
    public static void requireAuthority(User user, List<String> stations) {
        for (String station : stations) {
            if (user.hasAuthority(station)) {
                return;
            }
        }
        throw RejectedException.createForbidden("User '" + user.name() + "' has no authority to operate in station '"
                + String.join("' or '", stations) + "'");
    }

    /** Returns whether the user who gave the first of two signatures may still operate in {@code station}. */
    public boolean hasAuthority(String userName, String station) {
        User user = state.findUser(userName);
        return user != null && user.hasAuthority(station);
    }

    /**
     * Returns the {@code attestations} whose users still have authority in {@code station}, and that of {@code user}.
     *
     * @param subject names what is signed, for the error if {@code user} signs twice
     */
    public List<Permit.Attestation> addAttestation(
            List<Permit.Attestation> attestations, User user, String station, String justification, String subject) {
        validateText("justification", justification, MAX_TEXT_LENGTH);
        List<Permit.Attestation> valid = new ArrayList<>(attestations);
        valid.removeIf(attestation -> !hasAuthority(attestation.user(), station));
        if (valid.stream().anyMatch(attestation -> attestation.user().equals(user.name()))) {
            throw RejectedException.createForbidden(
                    "User '" + user.name() + "' has already signed " + subject + "; a second user must sign it");
        }
        valid.add(new Permit.Attestation(user.name(), justification));
        return List.copyOf(valid);
    }

    /** Returns the id of the resource that this decision's entry creates. */
    public String createId(IdType type) {
        return type.formatId(state.getIncarnation(), state.getVersion() + 1);
    }

    public NetworkTables getTables() {
        return state.getTables();
    }

    public SafetyChecker createChecker() {
        return new SafetyChecker(
                state, state.getTopology(), /* checksReleases= */ true, logTimeMs, loggedProof, searchResults);
    }

    /** Returns the current value of an outstanding or ended permit. */
    public Permit requirePermit(String permitId) {
        Permit outstanding = state.findOutstandingPermit(permitId);
        Permit permit = outstanding != null ? outstanding : archive.findEndedPermit(permitId);
        if (permit == null) {
            throw RejectedException.createNotFound("permit", permitId);
        }
        return permit;
    }
}
