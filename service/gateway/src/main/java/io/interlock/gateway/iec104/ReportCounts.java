package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

/** Counts what one contact has reported, so that a command can tell whether something has arrived since one of its steps. */
final class ReportCounts {
    private int openCount;
    private int closedCount;
    private int eventCount;
    private int changeCount;
    private int lastValue;

    /** Records a value outside a reply. */
    void recordUndatedValue(int rawValue) {
        openCount += rawValue == SWITCH_STATE_OPEN_VALUE ? 1 : 0;
        closedCount += rawValue == SWITCH_STATE_CLOSED_VALUE ? 1 : 0;
        recordValue(rawValue);
    }

    void recordValue(int rawValue) {
        changeCount += rawValue == lastValue ? 0 : 1;
        lastValue = rawValue;
    }

    void recordEvent() {
        eventCount++;
    }

    /** Returns how often the position was reported outside a reply, whether or not a reply confirmed it. */
    int getPositionCount(boolean isClosed) {
        return isClosed ? closedCount : openCount;
    }

    int getEventCount() {
        return eventCount;
    }

    int getChangeCount() {
        return changeCount;
    }
}
