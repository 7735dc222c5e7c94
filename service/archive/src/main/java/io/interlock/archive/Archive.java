package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.ChangePage;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementPage;
import io.interlock.core.api.Observation;
import io.interlock.core.api.ObservationPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.Tag;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.GridModel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.http.JournalPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every answered request and its outcome, indexed and hash-chained. Entries never expire. Thread-safe. */
public final class Archive implements ArchiveLookup, AutoCloseable {
    /** The subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "archive";

    private static final int CHANGE_PAGE_SIZE = 100;

    private final KeyValueStore store;
    private final List<ArchiveCopy> corruptCopies;
    private final JournalIndex journalIndex;
    private final AbsentKeyCache absentReceipts = new AbsentKeyCache();
    private final ResourceDecoder resourceDecoder = new ResourceDecoder();
    private volatile StoredEntry lastEntry;

    public Archive(KeyValueStore store) {
        this(store, List.of());
    }

    Archive(KeyValueStore store, List<ArchiveCopy> corruptCopies) {
        this.corruptCopies = corruptCopies;
        this.store = store;
        StoreFormat.checkVersion(store, DIRECTORY_NAME);
        lastEntry = readLastEntry(store);
        journalIndex = new JournalIndex(store);
    }

    private static StoredEntry readLastEntry(KeyValueStore store) {
        Row lastRow = store.findFirst(Keys.ENTRY.createKey(0), Keys.ENTRY.createKey(Long.MAX_VALUE), Order.DESCENDING);
        return lastRow == null ? StoredEntry.ORIGIN : StoredEntry.fromRow(lastRow);
    }

    /** Returns the earlier archives of this replica, which were renamed because they are corrupt. */
    public List<ArchiveCopy> getCorruptCopies() {
        return corruptCopies;
    }

    public ModelStore getModelStore() {
        return new ModelStore(store, version -> getEntry(version).decodeEntry());
    }

    public StoredEntry getLastEntry() {
        return lastEntry;
    }

    /** Returns the network version of the last entry, or 0. */
    public long getLastVersion() {
        return lastEntry.networkVersion();
    }

    /** Appends {@code entries} atomically, skipping those up to {@link #getLastVersion}. The caller must leave no gap. */
    public void append(List<ArchiveEntry> entries) {
        writeEntries(entries, entries.stream().map(BinaryCodec::encode).toList());
    }

    /** As {@link #append}, for payloads of another archive. Their bytes are kept, and so are their hashes. */
    public void appendEncoded(List<byte[]> payloads) {
        writeEntries(
                payloads.stream()
                        .map(payload -> BinaryCodec.decode(payload, ArchiveEntry.class))
                        .toList(),
                payloads);
    }

    private synchronized void writeEntries(List<ArchiveEntry> entries, List<byte[]> payloads) {
        List<Row> rows = new ArrayList<>();
        List<ArchiveEntry> appended = new ArrayList<>();
        StoredEntry previous = lastEntry;
        for (int index = 0; index < entries.size(); index++) {
            ArchiveEntry entry = entries.get(index);
            if (entry.networkVersion() > previous.networkVersion()) {
                previous = previous.createSuccessor(entry.networkVersion(), payloads.get(index));
                rows.add(previous.toRow());
                addIndexRows(entry, rows);
                appended.add(entry);
            }
        }
        journalIndex.writeRows(rows, appended, getLastVersion());
        for (Row row : rows) {
            if (Keys.RECEIPT.containsKey(row.key())) {
                absentReceipts.invalidateKey(row.key());
            }
        }
        lastEntry = previous;
    }

    /** Removes the entries at and after {@code networkVersion}, which a forced recovery has replaced. */
    public synchronized void removeEntriesFrom(long networkVersion) {
        journalIndex.rewindProgress(networkVersion);
        new ArchiveTruncation(store).removeEntriesFrom(networkVersion);
        lastEntry = readLastEntry(store);
    }

    static void addIndexRows(ArchiveEntry entry, List<Row> rows) {
        SwitchEventIndex.MOVEMENTS.addRows(entry, rows);
        SwitchEventIndex.OBSERVATIONS.addRows(entry, rows);
        ModelStore.addIndexRows(entry, rows);
        byte[] version = Keys.encodeNumber(entry.networkVersion());
        Receipt receipt = entry.receipt();
        String requestId =
                receipt == null ? null : receipt.submission().request().requestId();
        if (receipt != null && requestId != null) {
            rows.add(new Row(Keys.RECEIPT.createKey(receipt.submission().user(), requestId), version));
        }
        for (Resource resource : entry.listResources()) {
            String id = getId(resource);
            if (id != null) {
                rows.add(new Row(Keys.RESOURCE.createKey(id), version));
            }
            if (resource instanceof Decision decision) {
                DecisionIndex.createKeys(decision, entry.networkVersion())
                        .forEach(key -> rows.add(new Row(key, new byte[0])));
            }
        }
    }

    /** Ids are unique across resource types. */
    static @Nullable String getId(Resource resource) {
        return switch (resource) {
            case Decision decision -> decision.decisionId();
            case Permit permit -> permit.id();
            case RuleOverride override -> override.id();
            case Tag tag -> tag.id();
            case SwitchingOrder order -> order.id();
            case Alarm alarm -> alarm.id();
            case AdminChange change -> change.id();
            default -> null;
        };
    }

    @Override
    public @Nullable Receipt findReceipt(String user, String requestId) {
        byte[] key = Keys.RECEIPT.createKey(user, requestId);
        StoredEntry entry = absentReceipts.isKnownAbsent(key) ? null : findIndexedEntry(key);
        return entry == null ? null : entry.decodeEntry().receipt();
    }

    /** Reads the store now, so that {@link #findReceipt} on another thread need not while this key is unused. */
    public void prefetchReceipt(String user, String requestId) {
        absentReceipts.probeKey(Keys.RECEIPT.createKey(user, requestId), key -> store.get(key) == null);
    }

    /** Returns the last value of a decision, permit, override, tag or administrative change. */
    public <T extends Resource> @Nullable T findResource(Class<T> type, String id) {
        StoredEntry entry = findLastChange(id);
        return entry == null
                ? null
                : resourceDecoder.decodeResources(entry).reversed().stream()
                        .filter(resource -> type.isInstance(resource) && id.equals(getId(resource)))
                        .map(type::cast)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the entry that last changed the resource {@code id}. */
    public @Nullable StoredEntry findLastChange(String id) {
        return findIndexedEntry(Keys.RESOURCE.createKey(id));
    }

    @Override
    public @Nullable Decision findDecision(String decisionId) {
        return findResource(Decision.class, decisionId);
    }

    @Override
    public @Nullable Permit findEndedPermit(String permitId) {
        Permit permit = findResource(Permit.class, permitId);
        return permit == null || permit.state().isOutstanding() ? null : permit;
    }

    public DecisionPage searchDecisions(DecisionQuery query) {
        DecisionPage page = DecisionIndex.searchDecisions(store, query, version ->
                (Decision) getEntry(version).decodeEntry().listResources().getLast());
        Map<String, Permit> permits = new TreeMap<>();
        page.decisions().stream()
                .map(Decision::permitId)
                .filter(Objects::nonNull)
                .forEach(permitId -> permits.computeIfAbsent(permitId, id -> findResource(Permit.class, id)));
        return new DecisionPage(page.decisions(), page.nextCursor(), permits);
    }

    /** {@code model} supplies names, and the stations of releases, orders and administration. */
    public JournalPage searchJournal(JournalQuery query, @Nullable GridModel model) {
        return new JournalSearch(store, query, model).searchPage(journalIndex.getIndexedVersion(), getLastVersion());
    }

    /** Returns whether a decision, movement or tag names a station, equipment or user with this {@code id}. */
    public boolean hasSwitchingRecords(String id) {
        return Stream.of(
                        Keys.DECISION_BY_STATION.createKey(id),
                        Keys.DECISION_BY_DEVICE.createKey(id),
                        Keys.DECISION_BY_USER.createKey(id),
                        JournalIndex.createTagPrefix(id),
                        Keys.MOVEMENT.createKey(id, SwitchEventIndex.ANY),
                        Keys.MOVEMENT.createKey(SwitchEventIndex.ANY, id))
                .anyMatch(prefix ->
                        store.findFirst(prefix, Keys.appendNumber(prefix, Long.MAX_VALUE), Order.ASCENDING) != null);
    }

    /** {@code cursor} is null, or the {@code nextCursor} of the previous page. */
    public ChangePage listEndedChanges(@Nullable String cursor) {
        List<String> ids = ChangeIndex.listChangeIds(store);
        int startIndex = cursor == null ? 0 : ids.indexOf(cursor);
        if (startIndex < 0) {
            throw RejectedException.createInvalid("cursor is not the nextCursor of an earlier page");
        }
        List<ChangePage.EndedChange> changes = new ArrayList<>();
        for (String id : ids.subList(startIndex, ids.size())) {
            AdminChange change = Objects.requireNonNull(findResource(AdminChange.class, id));
            if (change.state() == AdminChange.State.PROPOSED) {
                continue;
            }
            if (changes.size() == CHANGE_PAGE_SIZE) {
                return new ChangePage(changes, id);
            }
            changes.add(new ChangePage.EndedChange(
                    Objects.requireNonNull(findLastChange(id)).decodeEntry().wallTimeMs(), change));
        }
        return new ChangePage(changes, null);
    }

    /** Returns the first movement of the device of the ended {@code permit} to its target, between its issue and its end. */
    public @Nullable Movement findMovementDuring(Permit permit) {
        String cursor = (Objects.requireNonNull(findLastChange(permit.id())).networkVersion() + 1) + "-0";
        Movement first = null;
        while (cursor != null) {
            MovementPage page = searchMovements(new SwitchEventQuery(null, permit.device(), 1, cursor), null);
            for (Movement movement : page.movements()) {
                if (movement.networkVersion() <= permit.networkVersion()) {
                    return first;
                }
                first = movement.action() == permit.action() ? movement : first;
            }
            cursor = page.nextCursor();
        }
        return first;
    }

    /** A null {@code cause} matches all. */
    public MovementPage searchMovements(SwitchEventQuery query, Movement.@Nullable Cause cause) {
        return searchMovements(query, cause, null);
    }

    /** Starts the page with {@code lastMovement}, if that matches and the archive has neither it nor a later one. */
    public MovementPage searchMovements(
            SwitchEventQuery query, Movement.@Nullable Cause cause, @Nullable Movement lastMovement) {
        List<Movement> page = new ArrayList<>();
        Predicate<Movement> filter = value -> cause == null || value.cause() == cause;
        if (lastMovement != null
                && filter.test(lastMovement)
                && SwitchEventIndex.MOVEMENTS.matchesScope(lastMovement, query)
                && searchMovements(new SwitchEventQuery(null, lastMovement.device(), 1, null), null)
                        .movements()
                        .stream()
                        .noneMatch(newest -> newest.equals(lastMovement)
                                || newest.networkVersion() > lastMovement.networkVersion())) {
            page.add(lastMovement);
        }
        String cursor = SwitchEventIndex.MOVEMENTS.searchEvents(
                store, query, filter, version -> getEntry(version).decodeEntry(), page);
        return new MovementPage(page, cursor);
    }

    /** A null {@code outcome} matches all. */
    public ObservationPage searchObservations(SwitchEventQuery query, @Nullable Outcome outcome) {
        List<Observation> page = new ArrayList<>();
        String cursor = SwitchEventIndex.OBSERVATIONS.searchEvents(
                store,
                query,
                value -> outcome == null || value.outcome() == outcome,
                version -> getEntry(version).decodeEntry(),
                page);
        return new ObservationPage(page, cursor);
    }

    /** Returns about {@code maxBytes} of the payloads after {@code afterVersion}, for {@link #appendEncoded} on a peer. */
    public List<byte[]> readEncoded(long afterVersion, int maxBytes) {
        return readEncoded(afterVersion, Long.MAX_VALUE, maxBytes);
    }

    /** As {@link #readEncoded(long, int)}, but stops at the entry of {@code lastVersion}. */
    public List<byte[]> readEncoded(long afterVersion, long lastVersion, int maxBytes) {
        List<byte[]> payloads = new ArrayList<>();
        long[] byteCount = {0};
        scanEntries(afterVersion, entry -> {
            payloads.add(entry.payload());
            byteCount[0] += entry.payload().length;
            return byteCount[0] < maxBytes && entry.networkVersion() < lastVersion;
        });
        return payloads;
    }

    /** Visits the entries after {@code afterVersion} in order, while {@code visitor} returns true. */
    public void scanEntries(long afterVersion, Predicate<StoredEntry> visitor) {
        store.scan(
                Keys.ENTRY.createKey(afterVersion + 1),
                Keys.ENTRY.createKey(Long.MAX_VALUE),
                Order.ASCENDING,
                row -> visitor.test(StoredEntry.fromRow(row)));
    }

    /** Checks every link of the hash chain, and returns the last hash. */
    public String verifyHashChain() {
        StoredEntry[] previous = {StoredEntry.ORIGIN};
        scanEntries(0, entry -> {
            entry.checkPredecessor(previous[0]);
            previous[0] = entry;
            return true;
        });
        return previous[0].formatHash();
    }

    private @Nullable StoredEntry findIndexedEntry(byte[] indexKey) {
        byte[] version = store.get(indexKey);
        return version == null ? null : getEntry(Keys.readNumber(version, 0));
    }

    public @Nullable StoredEntry findEntry(long networkVersion) {
        byte[] key = Keys.ENTRY.createKey(networkVersion);
        byte[] value = store.get(key);
        return value == null ? null : StoredEntry.fromRow(new Row(key, value));
    }

    private StoredEntry getEntry(long networkVersion) {
        return Objects.requireNonNull(
                findEntry(networkVersion), () -> "the archive lacks indexed network version " + networkVersion);
    }

    /** Makes all appended entries durable. The log must not be compacted past them before this returns. */
    public void sync() {
        store.sync();
    }

    @Override
    public void close() {
        store.close();
    }
}
