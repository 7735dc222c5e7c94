package io.interlock.protocol.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the journal.
 *
 * @param networkVersion the version that its log entry created; a decision was checked on the one before
 * @param event what happened, such as REFUSED or ACKNOWLEDGED; later versions may add values
 * @param user who did it, or whose permit, override or order it concerns
 * @param devices the ids of the switches, sensors and tagged equipment concerned
 * @param id the id of the decision, permit, override, tag, order, alarm, proposal or token
 */
public record JournalRecord(
        long networkVersion,
        long wallTimeMs,
        Kind kind,
        String event,
        @Nullable String user,
        List<String> stations,
        List<String> devices,
        @Nullable String id,
        String text) {
    /** The subject of a record. The archive's index stores these names. */
    public enum Kind {
        DECISION,
        PERMIT,
        OVERRIDE,
        MOVEMENT,
        OBSERVATION,
        TAG,
        /** The release of open switches or sources for plans and orders, or its withdrawal. */
        RELEASE,
        ORDER,
        ALARM,
        /** Proposals, tokens, verifications of addresses, and restores. */
        ADMINISTRATION
    }
}
