package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;

import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.RawValue;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Merges events and interrogation replies into one ordered stream.
 *
 * <p>Replies overtake queued events, so the order of arrival does not say which of two values is newer, and time tags
 * come from a wall clock that nothing bounds. Only an interrogation therefore establishes a value. An event can only
 * contradict it, which makes the point unknown until an interrogation that was sent after the event arrived.
 */
final class ReadingMerger {
    private final ChangeStream stream;
    private final int[] currentValues;

    /** The merged events of each point since the last interrogation was sent, where {@link #hasEvent} is set. */
    private final int[] eventValues;

    private final BitSet hasEvent = new BitSet();
    private final BitSet isAwaitingReply = new BitSet();
    private boolean hasContradiction;

    /** All points of {@code stream} must have bad quality. */
    ReadingMerger(ChangeStream stream) {
        this.stream = stream;
        currentValues = new int[stream.getImage().getPointCount()];
        eventValues = new int[currentValues.length];
        Arrays.setAll(currentValues, this::getBadQuality);
    }

    ChangeStream getStream() {
        return stream;
    }

    int getRawValue(int index) {
        return currentValues[index];
    }

    /** Returns true if a point stays unknown until another interrogation. */
    boolean hasContradiction() {
        return hasContradiction;
    }

    void startInterrogation() {
        hasEvent.clear();
        isAwaitingReply.set(0, currentValues.length);
        hasContradiction = false;
    }

    void applyReply(int index, int rawValue) {
        if (!isAwaitingReply.get(index)) {
            applyEvent(index, rawValue);
            return;
        }
        isAwaitingReply.clear(index);
        setValue(index, hasEvent.get(index) ? mergeValues(index, eventValues[index], rawValue) : rawValue);
    }

    void applyEvent(int index, int rawValue) {
        eventValues[index] = hasEvent.get(index) ? mergeValues(index, eventValues[index], rawValue) : rawValue;
        hasEvent.set(index);
        setValue(index, mergeValues(index, rawValue, currentValues[index]));
    }

    /** Gives bad quality to the points that the reply omitted, and returns their indices. */
    int[] finishInterrogation() {
        int[] missingIndices = isAwaitingReply.stream().toArray();
        for (int index : missingIndices) {
            setValue(index, getBadQuality(index));
        }
        isAwaitingReply.clear();
        return missingIndices;
    }

    /** Returns {@code rawValue}, unless {@code eventValue} contradicts it. */
    private int mergeValues(int index, int eventValue, int rawValue) {
        if (stream.isEquivalent(index, eventValue, rawValue)) {
            return rawValue;
        }
        hasContradiction = true;
        // A contact that may be in travel is reported as such, because the rules are stricter for it.
        boolean mayBeInTravel = !stream.getImage().isSensor(index)
                && (eventValue == SWITCH_STATE_INTERMEDIATE_VALUE || rawValue == SWITCH_STATE_INTERMEDIATE_VALUE);
        return mayBeInTravel ? SWITCH_STATE_INTERMEDIATE_VALUE : RawValue.UNCONFIRMED;
    }

    private void setValue(int index, int rawValue) {
        if (currentValues[index] != rawValue) {
            currentValues[index] = rawValue;
            stream.appendUpdate(index, rawValue);
        }
    }

    private int getBadQuality(int index) {
        return RawValue.getBadQuality(stream.getImage().isSensor(index));
    }
}
