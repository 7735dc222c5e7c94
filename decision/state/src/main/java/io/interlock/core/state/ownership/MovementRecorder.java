package io.interlock.core.state.ownership;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.MovementSource;
import io.interlock.core.api.MovementSource.Certainty;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.ownership.SwitchEvents.Inference;
import io.interlock.core.state.ownership.SwitchEvents.TaggedEvent;
import io.interlock.core.state.supervision.OpenSwitches;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.OwnedStationWriter;
import io.interlock.core.state.table.ReportedChange;
import io.interlock.core.state.table.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one entry, which events are movements, and how certain each movement is. An event that may be a repetition is
 * recorded as such, unless its time tag shows that a recorded movement explains it. Tags never affect a reading.
 */
final class MovementRecorder {
    /** Twice the time of a large general interrogation at 9.6 kbit/s. A later event of the same stream was not overtaken. */
    private static final long MAX_EVENT_DELAY_MS = 15_000;

    /** A tag that is older than this against a later record may come from a wrong clock, and proves no order. */
    private static final long MAX_TAG_LEAD_MS = 120_000;

    private final OwnershipTable table;
    private final NetworkTables tables;
    private final Supervision supervision;
    private final OwnedStationWriter writer;
    private final Transaction transaction;

    /** The last known position of each switch that this entry has changed. {@link #supervision} follows only at its end. */
    private final Map<Integer, @Nullable Reading> knownPositions = new HashMap<>();

    /** By switch, the index of the change that this entry has inferred last. An event of the same entry can still date it. */
    private final Map<Integer, Integer> inferredChangeIndexes = new HashMap<>();

    private int nextChangeIndex;

    /** Stations set their clocks by a gateway's, so that is nearer to their time tags than the leader's. */
    private long gatewayWallTimeMs;

    private List<StreamRecord> batchRecords = List.of();

    /** By stream and switch, the position of the batch's last event. Null until a late event needs it. */
    private @Nullable Map<EventSource, Position> lastPositions;

    private record EventSource(long streamId, String device) {}

    MovementRecorder(
            OwnershipTable table,
            NetworkTables tables,
            Supervision supervision,
            OwnedStationWriter writer,
            Transaction transaction) {
        this.table = table;
        this.tables = tables;
        this.supervision = supervision;
        this.writer = writer;
        this.transaction = transaction;
        nextChangeIndex = transaction.getReportedChanges().size();
    }

    void startBatch(StreamBatch batch) {
        gatewayWallTimeMs = batch.wallTimeMs();
        batchRecords = batch.records();
        lastPositions = null;
    }

    /** Applies an event of the station's current stream. */
    void applyCurrentEvent(int device, long streamId, StreamRecord.SwitchEvent event) {
        Reading known = findKnownPosition(device);
        applyEvent(device, streamId, event, false, event.isInBacklog());
        SwitchEvents events = table.getEvents(event.device());
        if (!Objects.equals(events.lastStreamId(), streamId)) {
            boolean isBacklogMovement =
                    event.isInBacklog() && event.timeTagMs() == null && findKnownPosition(device) != known;
            table.storeEvents(events.withLastStream(streamId, isBacklogMovement ? event.position() : null));
        }
    }

    /**
     * Applies an event of another stream. Without tags, it still precedes the events of a later stream. If the first of those has the same
     * position, it has only repeated this one, as it would have if the uploads had arrived in order.
     */
    void applyLateEvent(int device, StationOwner owner, long streamId, StreamRecord.SwitchEvent event) {
        SwitchEvents events = table.getEvents(event.device());
        Long lastStreamId = events.lastStreamId();
        boolean isSuperseded = lastStreamId != null && owner.isLaterStream(lastStreamId, streamId);
        if (isSuperseded && event.timeTagMs() == null && event.position() == events.backlogMovement()) {
            table.storeEvents(events.withLastStream(lastStreamId, null));
        } else {
            applyEvent(device, streamId, event, true, isSuperseded || event.isInBacklog());
        }
    }

    /** {@code mayBeShared} is true if the station can have sent the event to another stream too. */
    private void applyEvent(
            int device, long streamId, StreamRecord.SwitchEvent event, boolean isLate, boolean mayBeShared) {
        SwitchEvents events = table.getEvents(event.device());
        Long tagMs = event.timeTagMs();
        if (tagMs != null && events.hasEvent(event.position(), tagMs)) {
            return;
        }
        boolean mayBeOld = isLate || event.isInBacklog();
        List<Inference> inferences = events.inferences().stream()
                .filter(inference -> (tagMs == null || tagMs <= inference.wallTimeMs())
                        && (mayBeOld || transaction.getLogTimeMs() - inference.logTimeMs() <= MAX_EVENT_DELAY_MS))
                .toList();
        TaggedEvent next = tagMs != null && mayBeOld && inferences.isEmpty()
                ? events.findNextEvent(tagMs, isLate ? MAX_TAG_LEAD_MS : Long.MAX_VALUE)
                : null;
        if (tagMs != null && next != null && (isLate || next.timeTagMs() - tagMs <= MAX_TAG_LEAD_MS)) {
            applyEarlierEvent(device, streamId, event, next);
            return;
        }
        boolean completesInference =
                !inferences.isEmpty() && inferences.getFirst().position() == event.position();
        boolean isOvertaken =
                !inferences.isEmpty() && tagMs != null && inferences.getFirst().wallTimeMs() - tagMs <= MAX_TAG_LEAD_MS;
        Integer inferredIndex = inferredChangeIndexes.remove(device);
        if (inferredIndex != null && completesInference && inferences.size() == 1) {
            transaction.setMovementSource(inferredIndex, new MovementSource(Certainty.EVENT, tagMs));
        }
        Reading known = findKnownPosition(device);
        boolean isNewMovement = known != null
                && known != toReading(event.position())
                && !isOvertaken
                && !(completesInference && inferences.size() > 1);
        events = events.withInferences(inferences.subList(completesInference ? 1 : 0, inferences.size()));

        table.storeEvents(
                tagMs == null
                        ? events
                        : events.addEvent(
                                new TaggedEvent(event.position(), tagMs, isNewMovement || completesInference)));
        if (isNewMovement) {
            if (event.isCommanded()) {
                writer.proveAttribution(device, event.position());
            }
            boolean mayBeRepeated = !inferences.isEmpty() || (tagMs == null && mayBeShared);
            if (isLate && tables.stations().getReported(device) != findLastPosition(streamId, event.device())) {
                // The reading can be older than the event, so only the next one shows whether the switch has moved
                // back.
                writer.withdrawReading(device);
                recordReadings();
            }
            passPosition(
                    device,
                    streamId,
                    event.position(),
                    new MovementSource(mayBeRepeated ? Certainty.POSSIBLE : Certainty.EVENT, tagMs));
        }
    }

    /** Applies a tagged {@code event} that arrives after the later {@code next}. It adds a change and a change back, or nothing. */
    private void applyEarlierEvent(int device, long streamId, StreamRecord.SwitchEvent event, TaggedEvent next) {
        boolean hasSamePosition = event.position() == next.position();
        boolean isMovement = hasSamePosition == next.isMovement();
        SwitchEvents events = table.getEvents(event.device())
                .insertEvent(
                        new TaggedEvent(event.position(), requireNonNull(event.timeTagMs()), isMovement),
                        next,
                        !hasSamePosition);
        Reading known = findKnownPosition(device);
        if (isMovement && !hasSamePosition && known != null) {
            for (Position position : known == Reading.OPEN
                    ? List.of(Position.CLOSED, Position.OPEN)
                    : List.of(Position.OPEN, Position.CLOSED)) {
                if (findKnownPosition(device) != toReading(position)) {
                    passPosition(
                            device,
                            streamId,
                            position,
                            new MovementSource(
                                    Certainty.EVENT,
                                    position == event.position() ? event.timeTagMs() : Long.valueOf(next.timeTagMs())));
                }
            }
        }
        inferredChangeIndexes.remove(device);
        table.storeEvents(events);
    }

    private void passPosition(int device, long streamId, Position position, MovementSource source) {
        transaction.setMovementSource(nextChangeIndex, source);
        writer.passPosition(device, streamId, position);
        knownPositions.put(device, toReading(position));
        nextChangeIndex++;
        recordReadings();
    }

    /**
     * Call it when {@code station} gets a new stream, which the confirmations of earlier commands cannot precede. A close still explains
     * its movement unless the breaker has tripped, because only an auto-reclose closes a breaker by itself.
     */
    void attributeRunningCloses(String station) {
        for (int device : writer.listCommandedDevices(station).toIntArray()) {
            if (findKnownPosition(device) == Reading.OPEN
                    && !OpenSwitches.mayAutoReclose(supervision, tables, device, transaction.getLogTimeMs())) {
                writer.proveAttribution(device, Position.CLOSED);
            }
        }
    }

    /** Marks the movements that the readings since the last call show. Call it after each change of readings. */
    void recordReadings() {
        GridModel model = tables.grid().getModel();
        List<ReportedChange> changes = transaction.getReportedChanges();
        for (; nextChangeIndex < changes.size(); nextChangeIndex++) {
            ReportedChange change = changes.get(nextChangeIndex);
            if (!model.isSwitch(change.point())) {
                continue;
            }
            Reading known = change.previous().isUnknown() ? findEarlierPosition(change.point()) : change.previous();
            knownPositions.put(change.point(), change.current().isUnknown() ? known : change.current());
            if (known != null && !change.current().isUnknown() && change.current() != known) {
                transaction.setMovementSource(nextChangeIndex, new MovementSource(Certainty.INFERRED, null));
                inferredChangeIndexes.put(change.point(), nextChangeIndex);
                Position position = change.current() == Reading.OPEN ? Position.OPEN : Position.CLOSED;
                table.storeEvents(table.getEvents(model.getPoints().getId(change.point()))
                        .addInference(new Inference(position, transaction.getLogTimeMs(), gatewayWallTimeMs)));
            }
        }
    }

    private Reading findLastPosition(long streamId, String device) {
        if (lastPositions == null) {
            lastPositions = new HashMap<>();
            for (StreamRecord record : batchRecords) {
                if (record.content() instanceof StreamRecord.SwitchEvent event) {
                    lastPositions.put(new EventSource(record.streamId(), event.device()), event.position());
                }
            }
        }
        return toReading(requireNonNull(lastPositions.get(new EventSource(streamId, device))));
    }

    private @Nullable Reading findKnownPosition(int device) {
        Reading reported = tables.stations().getReported(device);
        return reported.isUnknown() ? findEarlierPosition(device) : reported;
    }

    private @Nullable Reading findEarlierPosition(int device) {
        return knownPositions.containsKey(device)
                ? knownPositions.get(device)
                : supervision.findValueBeforeUnknown(device);
    }

    private static Reading toReading(Position position) {
        return position == Position.OPEN ? Reading.OPEN : Reading.CLOSED;
    }
}
