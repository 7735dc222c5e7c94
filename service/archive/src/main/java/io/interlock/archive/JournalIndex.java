package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Resource;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.protocol.http.JournalRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Indexes what the indexes of decisions and switch events lack, and each backward step of the wall clock. It covers the
 * entries up to a stored version, and catches up in small steps on an archive that an earlier release wrote. A key may
 * name an entry that does not match, or is gone. The caller serializes changes.
 */
final class JournalIndex {
    private static final int CATCH_UP_ENTRY_COUNT = 200;

    private static final String ANY = "";
    private static final String STATION = "s";
    private static final String DEVICE = "d";
    private static final String USER = "u";

    private final KeyValueStore store;
    private volatile Progress progress;

    /** The last indexed entry. */
    private record Progress(long version, long wallTimeMs) {}

    JournalIndex(KeyValueStore store) {
        this.store = store;
        byte[] stored = store.get(Keys.JOURNAL_PROGRESS.createKey());
        progress = readProgress(stored == null ? 0 : Keys.readNumber(stored, 0));
    }

    private Progress readProgress(long maxVersion) {
        Row row = store.findFirst(Keys.ENTRY.createKey(0), Keys.ENTRY.createKey(maxVersion + 1), Order.DESCENDING);
        return row == null
                ? new Progress(0, Long.MIN_VALUE)
                : new Progress(
                        Keys.readNumber(row.key(), 0),
                        StoredEntry.fromRow(row).decodeEntry().wallTimeMs());
    }

    long getIndexedVersion() {
        return progress.version();
    }

    /** Writes {@code rows}, which append {@code entries} after {@code lastVersion}, with the next rows of this index. */
    void writeRows(List<Row> rows, List<ArchiveEntry> entries, long lastVersion) {
        List<ArchiveEntry> unindexed = new ArrayList<>();
        int maxCount = CATCH_UP_ENTRY_COUNT + entries.size();
        if (progress.version() < lastVersion) {
            store.scan(
                    Keys.ENTRY.createKey(progress.version() + 1),
                    Keys.ENTRY.createKey(Long.MAX_VALUE),
                    Order.ASCENDING,
                    row -> unindexed.add(StoredEntry.fromRow(row).decodeEntry()) && unindexed.size() < maxCount);
        }
        if (unindexed.size() < maxCount) {
            unindexed.addAll(entries);
        }
        Progress next = progress;
        for (ArchiveEntry entry : unindexed) {
            addRows(entry, next.wallTimeMs(), rows);
            next = new Progress(entry.networkVersion(), entry.wallTimeMs());
        }
        if (!unindexed.isEmpty()) {
            rows.add(createProgressRow(next));
        }
        store.write(rows);
        progress = next;
    }

    /** Call this before the entries at and after {@code networkVersion} are removed. */
    void rewindProgress(long networkVersion) {
        progress = readProgress(Math.min(progress.version(), networkVersion - 1));
        store.write(List.of(createProgressRow(progress)));
    }

    private static Row createProgressRow(Progress value) {
        return new Row(Keys.JOURNAL_PROGRESS.createKey(), Keys.encodeNumber(value.version()));
    }

    private static void addRows(ArchiveEntry entry, long previousWallTimeMs, List<Row> rows) {
        List<byte[]> prefixes = new ArrayList<>();
        if (entry.wallTimeMs() < previousWallTimeMs) {
            prefixes.add(Keys.CLOCK_STEP.createKey());
        }
        Predicate<Resource> lacksIndex = resource -> !(resource instanceof Decision
                || resource instanceof Observation
                || (resource instanceof Movement movement && movement.user() == null));
        for (JournalRecord record : new JournalRecords(entry, null).listRecords(lacksIndex)) {
            if (record.user() != null) {
                prefixes.add(createPrefix(record.kind(), USER, record.user()));
            }
            if (record.kind() != JournalRecord.Kind.MOVEMENT) {
                prefixes.add(createPrefix(record.kind(), ANY, ANY));
                record.stations().forEach(station -> prefixes.add(createPrefix(record.kind(), STATION, station)));
                record.devices().forEach(device -> prefixes.add(createPrefix(record.kind(), DEVICE, device)));
            }
        }
        prefixes.forEach(prefix -> rows.add(new Row(Keys.appendNumber(prefix, entry.networkVersion()), new byte[0])));
    }

    /** Returns key prefixes that are followed by a version, and that together name each indexed entry with a match. */
    static List<byte[]> selectPrefixes(JournalQuery query, @Nullable GridModel model) {
        if (query.kinds().isEmpty() && query.devices().isEmpty() && query.station() == null && query.user() == null) {
            return List.of(Keys.ENTRY.createKey());
        }
        return Stream.of(JournalRecord.Kind.values())
                .flatMap(kind -> selectPrefixes(kind, query, model).stream())
                .toList();
    }

    /** Returns the prefixes of the matches of {@code kind}. */
    static List<byte[]> selectPrefixes(JournalRecord.Kind kind, JournalQuery query, @Nullable GridModel model) {
        if (!query.includesKind(kind)) {
            return List.of();
        }
        if (query.devices().isEmpty()) {
            return List.of(selectPrefix(kind, query, null));
        }
        List<byte[]> prefixes = new ArrayList<>();
        query.devices()
                .forEach(device ->
                        prefixes.add(selectPrefix(kind, query, isIndexed(kind, device, model) ? device : null)));
        if (kind == JournalRecord.Kind.ADMINISTRATION && model != null) {
            // Earlier releases indexed the verification of a whole station by that station alone.
            query.devices().stream()
                    .mapToInt(model.getPoints()::findIndex)
                    .filter(point -> point != IdIndex.ABSENT)
                    .map(model::getPointStation)
                    .distinct()
                    .forEach(station -> prefixes.add(
                            createPrefix(kind, STATION, model.getStations().getId(station))));
        }
        return prefixes;
    }

    /** Alarms are indexed by their points in every release, but not by loads or by the equipment of tags. */
    private static boolean isIndexed(JournalRecord.Kind kind, String device, @Nullable GridModel model) {
        return kind != JournalRecord.Kind.ALARM
                || (model != null && model.getPoints().findIndex(device) != IdIndex.ABSENT);
    }

    private static byte[] selectPrefix(JournalRecord.Kind kind, JournalQuery query, @Nullable String device) {
        if (kind == JournalRecord.Kind.DECISION) {
            return DecisionIndex.createLogOrderPrefix(query.station(), device, query.user());
        }
        boolean hasEquipment = device != null || query.station() != null;
        if ((kind == JournalRecord.Kind.MOVEMENT || kind == JournalRecord.Kind.OBSERVATION)
                && (hasEquipment || query.user() == null)) {
            return (kind == JournalRecord.Kind.MOVEMENT ? SwitchEventIndex.MOVEMENTS : SwitchEventIndex.OBSERVATIONS)
                    .createPrefix(query.station(), device);
        }
        // Most entries about an order name no device.
        if (device != null && kind != JournalRecord.Kind.ORDER) {
            return createPrefix(kind, DEVICE, device);
        }
        if (query.station() != null && !JournalRecords.KINDS_WITH_DERIVED_STATIONS.contains(kind)) {
            return createPrefix(kind, STATION, query.station());
        }
        return query.user() == null ? createPrefix(kind, ANY, ANY) : createPrefix(kind, USER, query.user());
    }

    /** Returns the prefix of the tags on the equipment {@code id}. */
    static byte[] createTagPrefix(String id) {
        return createPrefix(JournalRecord.Kind.TAG, DEVICE, id);
    }

    private static byte[] createPrefix(JournalRecord.Kind kind, String scope, String id) {
        return Keys.JOURNAL.createKey(kind.name(), scope, id);
    }
}
