package io.interlock.core.state.ownership;

import io.interlock.core.api.MovementSource;
import io.interlock.core.api.MovementSource.Certainty;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.ownership.SwitchEvents.Inference;
import io.interlock.core.state.ownership.SwitchEvents.TaggedEvent;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.OwnedStationWriter;
import io.interlock.core.state.table.ReportedChange;
import io.interlock.core.state.table.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one entry, which events are movements, and how certain each movement is. A movement that may be a repetition is
 * recorded as such, and never dropped. Time tags identify events, but order nothing.
 */
final class MovementRecorder {
    /** Twice the time of a large general interrogation at 9.6 kbit/s. A later event of the same stream was not overtaken. */
    private static final long MAX_EVENT_DELAY_MS = 15_000;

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

    /** {@code isLate} is true if the event's stream is not the station's current one. */
    void applyEvent(int device, long streamId, StreamRecord.SwitchEvent event, boolean isLate) {
        SwitchEvents events = table.getEvents(event.device());
        if (event.timeTagMs() != null) {
            TaggedEvent tagged = new TaggedEvent(event.position(), event.timeTagMs());
            if (events.taggedEvents().contains(tagged)) {
                return;
            }
            events = events.addEvent(tagged);
        }
        Inference inference = events.inference();
        if (inference != null && !isLate && transaction.getLogTimeMs() - inference.logTimeMs() > MAX_EVENT_DELAY_MS) {
            inference = null;
        }
        table.storeEvents(
                events.withInference(inference != null && inference.position() != event.position() ? inference : null));
        Integer inferredIndex = inferredChangeIndexes.remove(device);
        if (inferredIndex != null && inference != null && inference.position() == event.position()) {
            transaction.setMovementSource(inferredIndex, new MovementSource(Certainty.EVENT, event.timeTagMs()));
        }
        Reading known = findKnownPosition(device);
        if (known == null || known == toReading(event.position())) {
            return;
        }
        boolean mayBeRepeated = inference != null || (event.timeTagMs() == null && event.isInBacklog());
        transaction.setMovementSource(
                nextChangeIndex,
                new MovementSource(mayBeRepeated ? Certainty.POSSIBLE : Certainty.EVENT, event.timeTagMs()));
        writer.passPosition(device, streamId, event.position());
        knownPositions.put(device, toReading(event.position()));
        nextChangeIndex++;
        recordReadings();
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
                        .withInference(new Inference(position, transaction.getLogTimeMs())));
            }
        }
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
