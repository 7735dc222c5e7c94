package io.interlock.replica.archiving;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.state.Effects;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the records that the underlying lookup does not have yet. A record is removed only after the underlying lookup
 * has it, so no lookup can miss it in both. One thread adds and removes records; any thread may look them up.
 */
public final class RecordOverlay implements RecordLookup {
    private final RecordLookup underlying;
    private final ArrayDeque<Indexed> insertionOrder = new ArrayDeque<>();
    private final Map<Record, Object> valueByKey = new ConcurrentHashMap<>();

    private record DecisionKey(String decisionId) {}

    private record PermitKey(String permitId) {}

    private record Indexed(long networkVersion, Record key) {}

    public RecordOverlay(RecordLookup underlying) {
        this.underlying = underlying;
    }

    public void addRecords(long networkVersion, Effects effects) {
        Receipt receipt = effects.receipt();
        ReceiptKey key = receipt == null ? null : ReceiptKey.of(receipt.submission());
        if (receipt != null && key != null) {
            addRecord(networkVersion, key, receipt);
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
    public @Nullable Receipt findReceipt(ReceiptKey key) {
        return valueByKey.get(key) instanceof Receipt receipt ? receipt : underlying.findReceipt(key);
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

    private void addRecord(long networkVersion, Record key, Object value) {
        valueByKey.put(key, value);
        insertionOrder.add(new Indexed(networkVersion, key));
    }
}
