package io.interlock.core.telemetry;

import io.interlock.core.model.Position;
import io.interlock.core.state.log.MovementCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The union of the movements of one switch that its gateways have reported in this term. Positions alternate, so a count
 * identifies a movement: each gateway has reported a prefix of the sequence, and the log has another.
 */
final class MovementSequence {
    private static final int MAX_ARRIVAL_TIME_COUNT = 64;

    /** How long a movement of an earlier term can explain a report whose age has no bound. */
    private static final long MAX_REPETITION_AGE_MS = 600_000;

    private final Position initialPosition;
    private final long initialMovementMs;

    /** When each of the latest movements was first reported. The first time also stands for all earlier ones. */
    private final LongList arrivalTimesMs = new LongArrayList();

    private final Map<PrivateStream, Cursor> cursors = new HashMap<>();
    private long count;
    private long loggedCount;

    /** The length of the prefix that may repeat logged movements, and is logged only in place of a lost stream. */
    private long doubtfulCount;

    /** The count of the latest movement whose position an event showed the switch to have left. */
    private long passedCount;

    private static final class Cursor {
        long reportedCount;

        /** The progress of the station's backlog through the movements from before {@link #restartMs}. */
        long repeatedCount;

        /** The most movements that the backlog can repeat. It excludes those that the backlog itself adds at {@link #restartMs}. */
        long repeatableCount;

        long restartMs = Long.MIN_VALUE;

        /** The cursor that an earlier leader logged. With it, {@link #reportedCount} can be negative. */
        @Nullable
        MovementCursor inherited;

        /** By count, the sequence number of the change that showed an unlogged movement. */
        final NavigableMap<Long, Long> sequencesByCount = new TreeMap<>();

        /** The sequence number of the last change that showed a movement. */
        long lastSequence;

        /** The epoch of the sequence numbers, or null if it is unknown. */
        @Nullable
        Long epoch;
    }

    /** {@code initialMovementMs} is when the switch reached {@code initialPosition}, or {@link Long#MIN_VALUE}. */
    MovementSequence(Position initialPosition, long initialMovementMs) {
        this.initialPosition = initialPosition;
        this.initialMovementMs = initialMovementMs;
    }

    /** Continues the cursor that an earlier leader logged for {@code stream}. Call it before any position is added. */
    void inheritCursor(PrivateStream stream, MovementCursor inherited) {
        Cursor cursor = getCursor(stream);
        cursor.inherited = inherited;
        cursor.reportedCount = -inherited.unreportedCount();
        cursor.epoch = inherited.epoch();
        cursor.lastSequence = inherited.sequence();
    }

    /** Returns the cursor of {@code stream} for the next leader, or null if its reports may still repeat an unknown number of movements. */
    @Nullable
    MovementCursor createCursor(PrivateStream stream, String station, String device) {
        Cursor cursor = getCursor(stream);
        if (cursor.epoch == null || mayPrecedeTerm(stream)) {
            return null;
        }
        cursor.sequencesByCount.headMap(loggedCount, true).clear();
        Map.Entry<Long, Long> firstUnlogged = cursor.sequencesByCount.firstEntry();
        return new MovementCursor(
                station,
                device,
                stream.getGateway(),
                cursor.epoch,
                firstUnlogged == null ? cursor.lastSequence : firstUnlogged.getValue() - 1,
                Math.max(0, loggedCount - getReportedCount(stream)));
    }

    /** Returns true if an earlier leader has matched the change {@code sequence} of {@code stream} with the log. */
    boolean isLoggedChange(PrivateStream stream, long sequence) {
        MovementCursor inherited = findInheritedCursor(stream);
        return inherited != null && sequence <= inherited.sequence();
    }

    /** Records that the movements which {@code stream} has shown since the last call belong to its change {@code sequence}. */
    void recordSequence(PrivateStream stream, long sequence) {
        Cursor cursor = getCursor(stream);
        cursor.lastSequence = sequence;
        if (cursor.reportedCount > loggedCount && cursor.sequencesByCount.size() < MAX_ARRIVAL_TIME_COUNT) {
            cursor.sequencesByCount.putIfAbsent(cursor.reportedCount, sequence);
        }
    }

    /** Records that {@code stream} shows {@code position}, and returns false if the log already has that movement. */
    boolean addPosition(PrivateStream stream, Position position, long logTimeMs) {
        boolean mayPrecedeTerm = mayPrecedeTerm(stream);
        if (mayPrecedeTerm && !stream.wasLinkedAtTermStart() && isInitialMovementRecent(logTimeMs)) {
            return true;
        }
        Cursor cursor = getCursor(stream);
        if (cursor.restartMs == stream.getRestartMs()) {
            // The last event of a backlog is reported as a reading.
            matchRepetition(cursor, position);
        }
        return advanceCursor(stream, position, mayPrecedeTerm, logTimeMs);
    }

    /** As {@link #addPosition}, for an event that the station may have queued before {@code stream} restarted. */
    boolean addBacklogPosition(PrivateStream stream, Position position, long logTimeMs) {
        // The start of a backlog from an earlier term is unknown, and a trip had better be recorded twice than lost.
        if (stream.hasRestarted()
                && initialMovementMs > stream.getBacklogStartMs()
                && isInitialMovementRecent(logTimeMs)) {
            return false;
        }
        Cursor cursor = getCursor(stream);
        if (cursor.restartMs != stream.getRestartMs()) {
            cursor.restartMs = stream.getRestartMs();
            cursor.repeatedCount = countMovementsBefore(stream.getBacklogStartMs());
            cursor.repeatableCount = countMovementsBefore(cursor.restartMs + 1);
        }
        if (matchRepetition(cursor, position)) {
            return false;
        }
        cursor.reportedCount = Math.max(cursor.reportedCount, cursor.repeatedCount);
        return advanceCursor(stream, position, true, logTimeMs);
    }

    /** Records that the switch has left the position that {@code stream} showed last. */
    void markPassed(PrivateStream stream) {
        passedCount = Math.max(passedCount, getCursor(stream).reportedCount);
    }

    /** Records that a logged report of {@code stream} shows {@code position}. */
    void markLogged(PrivateStream stream, Position position, long logTimeMs) {
        if (getPosition(loggedCount) != position) {
            if (++loggedCount > count) {
                appendMovement(logTimeMs);
            }
            Cursor cursor = getCursor(stream);
            cursor.reportedCount = Math.max(cursor.reportedCount, loggedCount);
        }
    }

    /** Call it when the logged stream has a gap, and so cannot disprove a movement. */
    void acceptDoubtfulMovements() {
        doubtfulCount = 0;
    }

    /** Returns true if the log lacks a movement that cannot be the repetition of a logged one. */
    boolean hasCertainUnloggedMovement() {
        return Math.max(loggedCount, doubtfulCount) < count;
    }

    boolean hasUnloggedMovement() {
        return loggedCount < count;
    }

    /**
     * Returns the positions that no later reading of {@code followed} will show, and counts them as logged. Unless the
     * switch is unknown they come in pairs, because its reading is the logged position.
     */
    List<Position> drainPassedPositions(PrivateStream followed, boolean isUnknown) {
        List<Position> positions = new ArrayList<>();
        long reportedCount = getCursor(followed).reportedCount;
        while (isUnknown && loggedCount < reportedCount) {
            positions.add(getPosition(++loggedCount));
        }
        if (!isUnknown
                && (count - loggedCount) % 2 == 1
                && passedCount == count
                && countMovementsBefore(followed.getWatermarkMs()) == count) {
            // The reading shows the return, which the other gateway may never confirm.
            appendMovement(arrivalTimesMs.getLong(arrivalTimesMs.size() - 1));
        }
        for (; loggedCount + 2 <= count; loggedCount += 2) {
            if (loggedCount + 2 <= reportedCount
                    || (loggedCount >= doubtfulCount
                            && loggedCount + 2 <= countMovementsBefore(followed.getWatermarkMs()))) {
                positions.add(getPosition(loggedCount + 1));
                positions.add(getPosition(loggedCount + 2));
            } else if (loggedCount + 2 > countMovementsBefore(followed.getCompleteUntilMs())) {
                break;
            }
        }
        return positions;
    }

    /** Returns false if the backlog has already repeated every movement from before the restart. */
    private boolean matchRepetition(Cursor cursor, Position position) {
        if (cursor.repeatedCount >= cursor.repeatableCount) {
            return false;
        }
        cursor.repeatedCount += getPosition(cursor.repeatedCount) == position ? 0 : 1;
        return true;
    }

    private boolean advanceCursor(PrivateStream stream, Position position, boolean isDoubtful, long logTimeMs) {
        Cursor cursor = getCursor(stream);
        cursor.reportedCount = getReportedCount(stream);
        if (getPosition(cursor.reportedCount) != position && ++cursor.reportedCount > count) {
            appendMovement(logTimeMs);
            doubtfulCount = isDoubtful ? count : doubtfulCount;
        }
        return cursor.reportedCount > loggedCount;
    }

    /** Returns true if {@code stream} may repeat movements of earlier terms, and no cursor says how many. */
    private boolean mayPrecedeTerm(PrivateStream stream) {
        return !stream.continuesPreviousTerm()
                && initialMovementMs > stream.getCompleteUntilMs()
                && findInheritedCursor(stream) == null;
    }

    private @Nullable MovementCursor findInheritedCursor(PrivateStream stream) {
        MovementCursor inherited = getCursor(stream).inherited;
        return inherited != null && stream.continuesCursor(inherited) ? inherited : null;
    }

    /** Includes the movements that {@code stream} has missed. */
    private long getReportedCount(PrivateStream stream) {
        long reportedCount = getCursor(stream).reportedCount;
        boolean mayRepeatEarlierTerm =
                findInheritedCursor(stream) != null && initialMovementMs >= stream.getCompleteUntilMs();
        return mayRepeatEarlierTerm
                ? reportedCount
                : Math.max(reportedCount, countMovementsBefore(stream.getCompleteUntilMs()));
    }

    private void appendMovement(long logTimeMs) {
        count++;
        arrivalTimesMs.add(logTimeMs);
        if (arrivalTimesMs.size() > MAX_ARRIVAL_TIME_COUNT) {
            arrivalTimesMs.removeLong(0);
        }
    }

    private long countMovementsBefore(long logTimeMs) {
        int index = arrivalTimesMs.size();
        while (index > 0 && arrivalTimesMs.getLong(index - 1) >= logTimeMs) {
            index--;
        }
        return index == 0 ? 0 : count - arrivalTimesMs.size() + index;
    }

    private boolean isInitialMovementRecent(long logTimeMs) {
        return initialMovementMs > logTimeMs - MAX_REPETITION_AGE_MS;
    }

    private Cursor getCursor(PrivateStream stream) {
        Cursor cursor = cursors.computeIfAbsent(stream, absent -> new Cursor());
        if (stream.getEpoch() != null && !stream.getEpoch().equals(cursor.epoch)) {
            cursor.epoch = stream.getEpoch();
            cursor.lastSequence = 0;
            cursor.sequencesByCount.clear();
        }
        return cursor;
    }

    private Position getPosition(long movementCount) {
        return (initialPosition == Position.OPEN) == (movementCount % 2 == 0) ? Position.OPEN : Position.CLOSED;
    }
}
