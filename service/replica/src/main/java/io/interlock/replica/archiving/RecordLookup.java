package io.interlock.replica.archiving;

import io.interlock.core.api.Receipt;
import io.interlock.core.decider.check.ArchiveLookup;
import org.jspecify.annotations.Nullable;

/** Finds past decisions, ended permits and idempotency keys. */
public interface RecordLookup extends ArchiveLookup {
    @Nullable
    Receipt findReceipt(ReceiptKey key);

    @Override
    default @Nullable Receipt findReceipt(String user, String requestId) {
        return findReceipt(new ReceiptKey(user, requestId));
    }
}
