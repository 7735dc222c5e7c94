package io.interlock.replica.archiving;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.state.Effects;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds the records that the underlying lookup does not have yet. A record is removed only after the underlying lookup
 * has it, and on the thread that reads, so no lookup can miss it in both.
 */
public final class RecordOverlay implements RecordLookup {
    private final RecordLookup underlying;
    private final ArrayDeque<Indexed> insertionOrder = new ArrayDeque<>();
    private final Map<Key, Object> valueByKey = new HashMap<>();

    private sealed interface Key {}

    private record ReceiptKey(String user, String requestId) implements Key {}

    private record DecisionKey(String decisionId) implements Key {}

    private record PermitKey(String permitId) implements Key {}

    private record Indexed(long networkVersion, Key key) {}

    public RecordOverlay(RecordLookup underlying) {
        this.underlying = underlying;
    }

    public void addRecords(long networkVersion, Effects effects) {
        Receipt receipt = effects.receipt();
        String requestId =
                receipt == null ? null : receipt.submission().request().requestId();
        if (receipt != null && requestId != null) {
            addRecord(networkVersion, new ReceiptKey(receipt.submission().user(), requestId), receipt);
        }
        for (Event event : effects.events()) {
            if (event.resource() instanceof Decision decision) {
                addRecord(networkVersion, new DecisionKey(decision.decisionId()), decision);
            } else if (event.resource() instanceof Permit permit
                    && !permit.state().isOutstanding()) {
                addRecord(networkVersion, new PermitKey(permit.id()), permit);
            }
        }
    }

    /** Removes the records up to and including {@code networkVersion}. */
    public void removeRecords(long networkVersion) {
        while (!insertionOrder.isEmpty() && insertionOrder.getFirst().networkVersion() <= networkVersion) {
            valueByKey.remove(insertionOrder.removeFirst().key());
        }
    }

    @Override
    public @Nullable Receipt findReceipt(String user, String requestId) {
        return valueByKey.get(new ReceiptKey(user, requestId)) instanceof Receipt receipt
                ? receipt
                : underlying.findReceipt(user, requestId);
    }

    @Override
    public @Nullable Decision findDecision(String decisionId) {
        return valueByKey.get(new DecisionKey(decisionId)) instanceof Decision decision
                ? decision
                : underlying.findDecision(decisionId);
    }

    @Override
    public @Nullable Permit findEndedPermit(String permitId) {
        return valueByKey.get(new PermitKey(permitId)) instanceof Permit permit
                ? permit
                : underlying.findEndedPermit(permitId);
    }

    private void addRecord(long networkVersion, Key key, Object value) {
        valueByKey.put(key, value);
        insertionOrder.add(new Indexed(networkVersion, key));
    }
}
