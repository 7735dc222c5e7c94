package io.interlock.archive;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Event;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Resource;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.state.Effects;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the archive keeps of the log entry that created {@code networkVersion}.
 *
 * @param events the resources that changed, except station links and the reply in {@code receipt}
 * @param restore the record of a restore, before which entries may be missing
 * @param modelChunk a part of a model, which later entries and snapshots may refer to
 */
public record ArchiveEntry(
        long networkVersion,
        long wallTimeMs,
        @Nullable Receipt receipt,
        List<Event> events,
        EntryContent.@Nullable Restore restore,
        @SinceLevel(EncodedModel.CHUNK_LEVEL) EntryContent.@Nullable ModelChunk modelChunk) {
    public ArchiveEntry(
            long networkVersion,
            long wallTimeMs,
            @Nullable Receipt receipt,
            List<Event> events,
            EntryContent.@Nullable Restore restore) {
        this(networkVersion, wallTimeMs, receipt, events, restore, null);
    }

    /** Returns null if the committed {@code entry} has nothing to archive, as with most telemetry. */
    public static @Nullable ArchiveEntry create(LogEntry entry, Effects effects) {
        Receipt receipt = effects.receipt();
        List<Event> events = effects.events().stream()
                .filter(event -> !(event.resource() instanceof StationLink))
                .filter(event -> receipt == null || !event.resource().equals(receipt.reply()))
                .toList();
        EntryContent.Restore restore =
                effects.applied() && entry.content() instanceof EntryContent.Restore content ? content : null;
        EntryContent.ModelChunk chunk =
                effects.applied() && entry.content() instanceof EntryContent.ModelChunk content ? content : null;
        return receipt == null && events.isEmpty() && restore == null && chunk == null
                ? null
                : new ArchiveEntry(entry.predecessorVersion() + 1, entry.wallTimeMs(), receipt, events, restore, chunk);
    }

    public boolean hasJournalRecord() {
        return !new JournalRecords(this, null).listRecords(resource -> true).isEmpty();
    }

    /** Returns the changed resources in order, then the reply. The last value of a resource is its current one. */
    public List<Resource> listResources() {
        List<Resource> resources = new ArrayList<>();
        events.forEach(event -> resources.add(event.resource()));
        if (receipt != null && !isSuperseded(receipt.reply())) {
            resources.add(receipt.reply());
        }
        return resources;
    }

    /** The reply about an order lacks its steps, and precedes what the same entry then completed. */
    private boolean isSuperseded(Resource reply) {
        return reply instanceof SwitchingOrder order
                && events.stream()
                        .anyMatch(event -> event.resource() instanceof SwitchingOrder other
                                && other.id().equals(order.id()));
    }
}
