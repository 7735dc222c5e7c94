package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes the newest entries of an archive. The entries go after their index rows, so a crashed run can be repeated. */
final class ArchiveTruncation {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveTruncation.class);

    private final KeyValueStore store;

    /** The resources whose index row must point to an earlier entry again. */
    private final Set<String> unindexedIds = new HashSet<>();

    ArchiveTruncation(KeyValueStore store) {
        this.store = store;
    }

    void removeEntriesFrom(long networkVersion) {
        byte[] firstKey = Keys.ENTRY.createKey(networkVersion);
        byte[] endKey = Keys.ENTRY.createKey(Long.MAX_VALUE);
        List<StoredEntry> removedEntries = new ArrayList<>();
        store.scan(firstKey, endKey, Order.DESCENDING, row -> removedEntries.add(StoredEntry.fromRow(row)));
        removedEntries.forEach(entry -> deleteIndexRows(entry.decodeEntry()));

        List<Row> restoredRows = new ArrayList<>();
        store.scan(Keys.ENTRY.createKey(0), firstKey, Order.DESCENDING, row -> {
            ArchiveEntry entry = StoredEntry.fromRow(row).decodeEntry();
            for (Resource resource : entry.listResources()) {
                String id = Archive.getId(resource);
                if (id != null && unindexedIds.remove(id)) {
                    restoredRows.add(new Row(Keys.RESOURCE.createKey(id), Keys.encodeNumber(entry.networkVersion())));
                }
            }
            return !unindexedIds.isEmpty();
        });
        store.write(restoredRows);
        store.deleteRange(firstKey, endKey);
    }

    private void deleteIndexRows(ArchiveEntry entry) {
        LOGGER.warn("Removing an archive entry that the recovered log does not contain: {}", entry);
        List<Row> rows = new ArrayList<>();
        Archive.addIndexRows(entry, rows);
        rows.forEach(row -> store.deleteRange(row.key(), Arrays.copyOf(row.key(), row.key().length + 1)));
        entry.listResources().stream()
                .map(Archive::getId)
                .filter(Objects::nonNull)
                .forEach(unindexedIds::add);
        for (Resource resource : entry.listResources()) {
            // The id of an alarm names the entry that created it.
            if (resource instanceof Alarm alarm && alarm.id().contains("-" + entry.networkVersion() + "-")) {
                unindexedIds.remove(alarm.id());
            }
        }
        if (entry.receipt() != null) {
            excludeCreatedIds(entry.receipt());
        }
    }

    /** A search for the earlier value of a new resource would read the whole archive. */
    private void excludeCreatedIds(Receipt receipt) {
        Request request = receipt.submission().request();
        if (receipt.reply() instanceof Decision decision) {
            unindexedIds.remove(decision.decisionId());
            if (request instanceof Request.Command) {
                unindexedIds.remove(decision.permitId());
            }
        } else if (request instanceof Request.RequestOverride
                || request instanceof Request.AddTag
                || request instanceof Request.ProposeChange
                || request instanceof Request.ProposeModel) {
            unindexedIds.remove(Archive.getId(receipt.reply()));
        }
    }
}
