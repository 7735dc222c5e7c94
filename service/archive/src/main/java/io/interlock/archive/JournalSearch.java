package io.interlock.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Resource;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.IdType;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.JournalRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects one page of the journal. A cursor is a version, and the number of its records that earlier pages have passed. */
final class JournalSearch {
    /** Bound the work for one page when few records match, and its size when they are long. */
    private static final int MAX_SCANNED_ENTRIES = 10_000;

    private static final int MAX_PAGE_CHARACTERS = 2_000_000;

    private static final Set<AlarmCode> CODES_WITH_TAGS =
            Set.of(AlarmCode.HELD_SECTION_LIVE, AlarmCode.EARTHED_SECTION_LIVE, AlarmCode.PORTABLE_EARTH_UNSAFE);

    private final KeyValueStore store;
    private final JournalQuery query;
    private final @Nullable GridModel model;
    private final Order order;
    private final long cursorVersion;
    private final int cursorIndex;
    private final List<JournalRecord> page = new ArrayList<>();
    private int scannedCount;
    private long characterCount;

    /** The versions from {@code low} to {@code high}, inclusive, of which only those under {@code prefixes} can match. */
    private record Range(long low, long high, List<byte[]> prefixes) {}

    JournalSearch(KeyValueStore store, JournalQuery query, @Nullable GridModel model) {
        this.store = store;
        this.query = query;
        this.model = model;
        order = query.isOldestFirst() ? Order.ASCENDING : Order.DESCENDING;
        String[] cursor = requireNonNullElse(query.cursor(), "0-0").split("-", -1);
        cursorVersion = Long.parseLong(cursor[0]);
        cursorIndex = Integer.parseInt(cursor[1]);
    }

    /** {@code indexedVersion} and {@code lastVersion} are the last entries of the {@link JournalIndex} and of the archive. */
    JournalPage searchPage(long indexedVersion, long lastVersion) {
        long low = Math.clamp(requireNonNullElse(query.fromVersion(), 0L), 0, lastVersion + 1);
        long high = Math.min(requireNonNullElse(query.toVersion(), lastVersion), lastVersion);
        if (query.cursor() != null) {
            low = query.isOldestFirst() ? Math.max(low, cursorVersion) : low;
            high = query.isOldestFirst() ? high : Math.min(high, cursorVersion);
        }
        List<Range> ranges = listIndexedRanges(low, Math.min(high, indexedVersion));
        ranges.add(new Range(Math.max(low, indexedVersion + 1), high, List.of(Keys.ENTRY.createKey())));
        for (Range range : query.isOldestFirst() ? ranges : ranges.reversed()) {
            String cursor = searchRange(range);
            if (cursor != null) {
                return new JournalPage(page, cursor);
            }
        }
        return new JournalPage(page, null);
    }

    /** Between two backward steps of the wall clock, times ascend with versions, so a bisection finds the time filter's bounds. */
    private List<Range> listIndexedRanges(long low, long high) {
        List<Long> starts = new ArrayList<>(List.of(low));
        if (query.fromTimeMs() != null || query.toTimeMs() != null) {
            starts.addAll(listVersions(Keys.CLOCK_STEP.createKey(), low + 1, high, Order.ASCENDING, Integer.MAX_VALUE));
        }
        starts.add(high + 1);
        List<Range> ranges = new ArrayList<>();
        for (int index = 0; index + 1 < starts.size(); index++) {
            long start = starts.get(index);
            long end = starts.get(index + 1);
            long first = query.fromTimeMs() == null ? start : findFirstVersion(query.fromTimeMs(), start, end);
            long limit = query.toTimeMs() == null ? end : findFirstVersion(query.toTimeMs(), start, end);
            ranges.add(new Range(first, limit - 1, JournalIndex.selectPrefixes(query, model)));
            if (query.toTimeMs() != null) {
                ranges.add(new Range(
                        limit,
                        findFirstVersion(query.toTimeMs() + JournalRecords.MAX_MOVEMENT_DELAY_MS, limit, end) - 1,
                        JournalIndex.selectPrefixes(JournalRecord.Kind.MOVEMENT, query, model)));
            }
        }
        return ranges;
    }

    private long findFirstVersion(long minTimeMs, long start, long end) {
        return Bisection.findFirst(start, end, version -> {
            Row row = store.findFirst(Keys.ENTRY.createKey(version), Keys.ENTRY.createKey(end), Order.ASCENDING);
            return row == null || StoredEntry.fromRow(row).decodeEntry().wallTimeMs() >= minTimeMs;
        });
    }

    /** Returns the next cursor, or null if the page has room after this range. */
    private @Nullable String searchRange(Range range) {
        long low = range.low();
        long high = range.high();
        while (low <= high) {
            NavigableSet<Long> versions = new TreeSet<>();
            for (byte[] prefix : range.prefixes()) {
                versions.addAll(listVersions(prefix, low, high, order, query.limit() + 1));
            }
            // Beyond this count, a prefix may have versions that were not listed.
            List<Long> batch = (query.isOldestFirst() ? versions : versions.descendingSet())
                    .stream().limit(query.limit() + 1).toList();
            for (long version : batch) {
                String cursor = searchEntry(version);
                if (cursor != null) {
                    return cursor;
                }
            }
            if (batch.isEmpty()) {
                return null;
            }
            low = query.isOldestFirst() ? batch.getLast() + 1 : low;
            high = query.isOldestFirst() ? high : batch.getLast() - 1;
        }
        return null;
    }

    private @Nullable String searchEntry(long version) {
        if (++scannedCount > MAX_SCANNED_ENTRIES) {
            return version + "-0";
        }
        ArchiveEntry entry = findEntry(version);
        List<JournalRecord> records = entry == null
                ? List.of()
                : new JournalRecords(entry, model)
                        .listRecords(resource -> !query.selectsTrips() || includesTrip(resource)).stream()
                                .map(record -> addTagEquipment(entry, addOrderEquipment(record)))
                                .toList();
        for (int index = version == cursorVersion ? cursorIndex : 0; index < records.size(); index++) {
            JournalRecord record = records.get(query.isOldestFirst() ? index : records.size() - 1 - index);
            if (query.matchesRecord(record)) {
                if (page.size() == query.limit() || characterCount > MAX_PAGE_CHARACTERS) {
                    return version + "-" + index;
                }
                page.add(record);
                characterCount += record.text().length()
                        + record.devices().stream().mapToLong(String::length).sum();
            }
        }
        return null;
    }

    /** A switch that the model no longer has may have been a breaker. */
    private boolean includesTrip(Resource resource) {
        if (!(resource instanceof Movement movement)) {
            return false;
        }
        int device = model == null ? IdIndex.ABSENT : model.getPoints().findIndex(movement.device());
        boolean mayBeBreaker = model == null
                || device == IdIndex.ABSENT
                || (model.isSwitch(device) && model.getSwitchKind(device) == SwitchKind.BREAKER);
        return mayBeBreaker
                && (movement.omittedCount() > 0
                        || (movement.action() == Action.OPEN && movement.cause() == Movement.Cause.UNCOMMANDED));
    }

    private @Nullable ArchiveEntry findEntry(long version) {
        byte[] key = Keys.ENTRY.createKey(version);
        byte[] value = store.get(key);
        return value == null ? null : StoredEntry.fromRow(new Row(key, value)).decodeEntry();
    }

    private List<JournalRecord> listRecords(ArchiveEntry entry) {
        return new JournalRecords(entry, model).listRecords(resource -> true);
    }

    /** Returns the record of the creation of the order or tag {@code id}, if the archive has it. */
    private Optional<JournalRecord> findCreation(String id) {
        return Stream.ofNullable(findEntry(IdType.parseVersion(id)))
                .flatMap(entry -> listRecords(entry).stream())
                .filter(created -> id.equals(created.id()))
                .findFirst();
    }

    /** An alarm names only the ids of tags, so their equipment comes from the entries that created them. */
    private JournalRecord addTagEquipment(ArchiveEntry entry, JournalRecord record) {
        if (record.kind() != JournalRecord.Kind.ALARM) {
            return record;
        }
        Stream<String> equipment = entry.listResources().stream()
                .flatMap(resource -> resource instanceof Alarm alarm
                                && alarm.id().equals(record.id())
                                && CODES_WITH_TAGS.contains(alarm.code())
                        ? alarm.elements().stream()
                        : Stream.empty())
                .flatMap(tagId -> findCreation(tagId).stream())
                .flatMap(created -> created.devices().stream());
        return replaceEquipment(
                record,
                record.stations(),
                Stream.concat(record.devices().stream(), equipment).distinct().toList());
    }

    /** Most entries about an order lack its steps, so its equipment comes from the entry that created it. */
    private JournalRecord addOrderEquipment(JournalRecord record) {
        if (record.kind() != JournalRecord.Kind.ORDER || !record.devices().isEmpty()) {
            return record;
        }
        return findCreation(requireNonNull(record.id()))
                .map(created -> replaceEquipment(record, created.stations(), created.devices()))
                .orElse(record);
    }

    private static JournalRecord replaceEquipment(JournalRecord record, List<String> stations, List<String> devices) {
        return new JournalRecord(
                record.networkVersion(),
                record.wallTimeMs(),
                record.kind(),
                record.event(),
                record.user(),
                stations,
                devices,
                record.id(),
                record.text());
    }

    private List<Long> listVersions(byte[] prefix, long low, long high, Order direction, int maxCount) {
        List<Long> versions = new ArrayList<>();
        if (low <= high) {
            store.scan(
                    Keys.appendNumber(prefix, low),
                    Keys.appendNumber(prefix, high + 1),
                    direction,
                    row -> versions.add(Keys.readNumber(row.key(), 0)) && versions.size() < maxCount);
        }
        return versions;
    }
}
