package io.interlock.core.decider.check;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import org.jspecify.annotations.Nullable;

/** Finds facts that have left memory. On the leader it must also cover the entries that are not yet committed. */
public interface ArchiveLookup {
    ArchiveLookup EMPTY = new ArchiveLookup() {
        @Override
        public @Nullable Decision findDecision(String decisionId) {
            return null;
        }

        @Override
        public @Nullable Permit findEndedPermit(String permitId) {
            return null;
        }

        @Override
        public @Nullable Receipt findReceipt(String user, String requestId) {
            return null;
        }
    };

    @Nullable
    Decision findDecision(String decisionId);

    /** Returns the last value of a permit that is no longer outstanding, or null. */
    @Nullable
    Permit findEndedPermit(String permitId);

    /** Returns the first request with this idempotency key and its reply, or null. */
    @Nullable
    Receipt findReceipt(String user, String requestId);
}
