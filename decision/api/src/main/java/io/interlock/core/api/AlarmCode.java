package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** The kind of an {@link Alarm}. */
public enum AlarmCode {
    REPLY_CONTRADICTS_EVENT(false, Alarm.Priority.MEDIUM),
    FOREIGN_MASTER(false, Alarm.Priority.MEDIUM),
    WRONG_DEVICE_MOVED(false, Alarm.Priority.HIGH),
    VOLTAGE_CONTRADICTS_TOPOLOGY(false, Alarm.Priority.LOW),
    /** A crew has applied a portable earth where earthing would have been refused. */
    PORTABLE_EARTH_UNSAFE(false, Alarm.Priority.CRITICAL),
    HELD_SECTION_LIVE(true, Alarm.Priority.CRITICAL),
    EARTHED_SECTION_LIVE(true, Alarm.Priority.CRITICAL),
    COMMAND_IN_DOUBT(true, Alarm.Priority.HIGH),
    COMMAND_FAILED(true, Alarm.Priority.MEDIUM),
    REPEATED_TRIP(true, Alarm.Priority.HIGH),
    LOADS_LOST(true, Alarm.Priority.MEDIUM),
    TRIP(true, Alarm.Priority.MEDIUM),
    @SinceLevel(3)
    LINK_LOST(false, Alarm.Priority.MEDIUM),
    /** A station is fresh, but one of its two gateways no longer reaches it. */
    @SinceLevel(3)
    LINK_DEGRADED(false, Alarm.Priority.LOW),
    @SinceLevel(3)
    GATEWAY_LOST(false, Alarm.Priority.HIGH),
    @SinceLevel(3)
    REPLICA_LOST(false, Alarm.Priority.HIGH),
    /** A station is fresh, but one of its common addresses does not answer. Below its level, a leader ignores the fallback. */
    @SinceLevel(value = 4, fallback = "FOREIGN_MASTER")
    COMMON_ADDRESS_LOST(false, Alarm.Priority.MEDIUM),
    /** The write-ahead log of a gateway is unusable, full or slow. Below its level, a leader ignores the fallback. */
    @SinceLevel(value = 5, fallback = "FOREIGN_MASTER")
    GATEWAY_DISK_FAILED(false, Alarm.Priority.MEDIUM),
    /** The proxy has dropped status events that the SCADA had not acknowledged. */
    @SinceLevel(5)
    SCADA_EVENTS_MISSED(false, Alarm.Priority.MEDIUM),
    /** The disk of a log-only voter is almost full. */
    @SinceLevel(5)
    REPLICA_DISK_LOW(false, Alarm.Priority.HIGH),
    /** Never sent: the client's substitute for a code that is newer than itself. */
    @SinceLevel(3)
    UNRECOGNIZED(false, Alarm.Priority.LOW);

    private final boolean isOccurrence;
    private final Alarm.Priority priority;

    AlarmCode(boolean isOccurrence, Alarm.Priority priority) {
        this.isOccurrence = isOccurrence;
        this.priority = priority;
    }

    /** Returns true if each raise reports a new event, and false if a raise may repeat a known condition. */
    public boolean isOccurrence() {
        return isOccurrence;
    }

    /** Returns false if there is no condition that could return to normal, so that an acknowledgement ends the alarm. */
    public boolean hasCondition() {
        return this != COMMAND_FAILED && this != SCADA_EVENTS_MISSED;
    }

    /** Returns whether the alarm concerns the service's own links and processes instead of the grid. */
    public boolean isSystem() {
        return this == LINK_LOST
                || this == LINK_DEGRADED
                || this == GATEWAY_LOST
                || this == GATEWAY_DISK_FAILED
                || this == REPLICA_LOST
                || this == REPLICA_DISK_LOW
                || this == COMMON_ADDRESS_LOST;
    }

    /** Returns whether gateways report the condition, in which case the alarm's elements name them. */
    public boolean isReportedByGateway() {
        return this == REPLY_CONTRADICTS_EVENT || this == COMMON_ADDRESS_LOST || this == GATEWAY_DISK_FAILED;
    }

    public Alarm.Priority getPriority() {
        return priority;
    }
}
