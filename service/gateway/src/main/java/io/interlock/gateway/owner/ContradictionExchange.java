package io.interlock.gateway.owner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.Contradiction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contradictions that an owner has not committed, which it announces to the other gateways. It may acknowledge their events from its
 * disk and then fail, so a successor would believe a cache that is older than the profile states. An announcement can only make a point
 * unknown. Thread-safe.
 */
public final class ContradictionExchange {
    /** Keeps an announcement within one frame. */
    private static final int MAX_ANNOUNCED_RECORDS = 2_048;

    private static final int MAX_ANNOUNCEMENTS = 16;

    private final SequencedMap<Contact, NumberedRecord> ownRecordsByContact = new LinkedHashMap<>();
    private final SequencedMap<Long, Announcement> announcementsByRun = new LinkedHashMap<>();

    /** The records of other gateways that this one has appended, until they are committed. */
    private final List<NumberedRecord> adoptedRecords = new ArrayList<>();

    private final StreamWriter writer;

    private record Contact(String point, int index) {}

    private record NumberedRecord(StreamRecord record, long recordCount) {}

    private record Announcement(Map<String, List<StreamRecord>> recordsByStation, long receiveTimeNs) {}

    ContradictionExchange(StreamWriter writer) {
        this.writer = writer;
    }

    /** Call it after the {@link Contradiction} {@code record} of an own stream has been appended as the last of {@code recordCount}. */
    synchronized void trackRecord(StreamRecord record, long recordCount) {
        Contradiction contradiction = (Contradiction) record.content();
        ownRecordsByContact.putLast(
                new Contact(contradiction.point(), contradiction.contactIndex()),
                new NumberedRecord(record, recordCount));
    }

    public synchronized StreamBatch createAnnouncement() {
        ownRecordsByContact.values().removeIf(this::isCommitted);
        return new StreamBatch(
                writer.getRunId(),
                0,
                ownRecordsByContact.values().stream()
                        .map(NumberedRecord::record)
                        .filter(record -> ((Contradiction) record.content()).value() != null)
                        .limit(MAX_ANNOUNCED_RECORDS)
                        .toList());
    }

    /** Replaces the previous announcement of the same process. The last one outlasts that process. */
    public synchronized void applyAnnouncement(@Nullable StreamBatch batch, long nowNs) {
        if (batch == null) {
            return;
        }
        Map<String, List<StreamRecord>> recordsByStation = batch.records().stream()
                .filter(record ->
                        record.content() instanceof Contradiction contradiction && contradiction.value() != null)
                .collect(groupingBy(StreamRecord::station, HashMap::new, toList()));
        announcementsByRun.putLast(batch.runId(), new Announcement(recordsByStation, nowNs));
        announcementsByRun.values().removeIf(other -> other.recordsByStation().isEmpty());
        if (announcementsByRun.size() > MAX_ANNOUNCEMENTS) {
            announcementsByRun.pollFirstEntry();
        }
    }

    /**
     * Appends what is announced for {@code station} as late records of the announcing stream. Call it at each new grant.
     *
     * @param committedUntilNs what was announced before it has been committed, and may have ended since
     */
    synchronized void adoptAnnouncements(String station, long committedUntilNs) {
        for (Announcement announcement : announcementsByRun.values()) {
            List<StreamRecord> records = announcement.recordsByStation().remove(station);
            if (records != null && announcement.receiveTimeNs() - committedUntilNs >= 0) {
                records.forEach(record -> adoptedRecords.add(new NumberedRecord(record, writer.appendRecord(record))));
            }
        }
    }

    /** Returns the {@code stored} contradictions of {@code station}, with the adopted ones that the replicas may still lack. */
    synchronized List<Contradiction> addAdoptedContradictions(String station, List<Contradiction> stored) {
        adoptedRecords.removeIf(this::isCommitted);
        return Stream.concat(
                        stored.stream(),
                        adoptedRecords.stream()
                                .filter(adopted -> adopted.record().station().equals(station))
                                .map(adopted -> (Contradiction) adopted.record().content()))
                .toList();
    }

    private boolean isCommitted(NumberedRecord numbered) {
        return numbered.recordCount() <= writer.getCommittedCount();
    }
}
