package io.interlock.simulator.rtu;

import io.interlock.iec104.pointlist.CommandType;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointType;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A way in which real outstations differ from the default simulated one, with the gateway settings that it needs. */
public enum OutstationBehavior {
    /** Starts the drive on the select, and rejects the execute as busy. */
    OPERATE_ON_SELECT,
    /**
     * Reports the previous position for up to 15 s of commanded travel, and terminates the command negatively after
     * 200 ms. Other travel is reported, because no master could detect it otherwise.
     */
    HIDDEN_TRAVEL,
    /** Replies with the previous value for 700 ms after an event. */
    CACHED_REPLIES,
    /**
     * Has one active connection, one event queue and one cache, which replies with the previous value for 5 s after an
     * event. The next connection gets the unacknowledged events again.
     */
    STATION_WIDE_CACHE,
    /** Ignores every fourth select. */
    IGNORED_SELECTS,
    /** STARTDT stops data transfer on every other connection, which is closed when it sends its next I-frame. */
    SINGLE_ACTIVE_CONNECTION,
    UNTAGGED_COMMANDS,
    DIRECT_EXECUTE,
    /** Accepts only commands with the qualifier "short pulse". */
    PULSE_QUALIFIER,
    NO_EXECUTE_CONFIRMATION,
    NO_COMMAND_TERMINATION,
    NO_POLL_CONFIRMATION,
    NO_POLL_TERMINATION,
    /** Rejects every third interrogation of each connection. */
    BUSY_POLLS,
    /** Answers the interrogations of all connections together, every 800 ms. */
    BATCHED_REPLIES,
    TLS_1_2,
    /** Numbers the first I-frame of a connection 1. */
    FIRST_FRAME_1,
    /** Sends voltages of good quality as type 21. */
    TYPE_21,
    /** Has two common addresses, paired single points, and inverted double points and commands. */
    MIXED_POINT_TYPES,
    /** Omits voltages from interrogation replies, but answers reads. */
    READ_ONLY_VOLTAGES,
    /** Discards time-tagged commands until its clock has been set. */
    UNSET_CLOCK,
    /** Has a line of 9.6 kbit/s per 110 points, and sends only changes. */
    SLOW_LINK,
    /** Has 1,300 points outside the point list and interrogation group 1. */
    UNLISTED_POINTS,
    /** Has one active connection. After STARTDT it repeats the responses that the previous one left unacknowledged. */
    REPEATED_REPLIES,
    /**
     * Replies with its image of 5 s ago, so that replies show a trip after its reclose. With {@link #STATION_WIDE_CACHE},
     * that continues on the next connection.
     */
    LAGGING_IMAGE,
    /**
     * Has one event queue and one cache for all started connections. Each event goes to one of them, and is repeated on another if
     * that closes without acknowledging it.
     */
    SHARED_QUEUE,
    /** A full event queue overwrites its oldest entry without an overflow signal, as that of lib60870 does. */
    SILENT_OVERFLOW,
    /** Gives the events of a commanded movement the cause 11, "return information caused by a remote command". */
    RETURN_INFORMATION,
    /** Has one event queue. A new TCP connection closes the previous one, and gets its unacknowledged events. */
    SINGLE_SOCKET,
    /** Has one active connection and one event queue. The next connection gets the unacknowledged events. DNP3 has it by default. */
    EXCLUSIVE_QUEUE,
    /** DNP3: serves several masters at once, each from its own queue, which reports an overflow when it starts. */
    QUEUE_PER_CONNECTION,
    /** DNP3: each fragment fits into one frame, so most responses have several. */
    SMALL_FRAGMENTS,
    /** DNP3: events have the qualifier 0x27, and static values 0x28. */
    UNUSUAL_QUALIFIERS,
    /** DNP3: requests a confirmation of every response, also that to a select. */
    CONFIRMED_RESPONSES,
    /** DNP3: resets the link, and sends its fragments as confirmed user data. */
    CONFIRMED_LINK,
    /** DNP3: the times of status events are relative to a common time. */
    RELATIVE_TIMES,
    /** DNP3: events have no time. */
    UNTIMED_EVENTS,
    /** DNP3: sends all events unsolicited, and rejects the request to disable that. */
    UNSOLICITED_EVENTS,
    /** Closes a new TCP connection while it has another one. */
    REFUSED_SECOND_SOCKET;

    /** Returns the station settings with which a gateway can operate an outstation that has {@code behaviors}. */
    public static Map<String, Object> getGatewaySettings(Set<OutstationBehavior> behaviors) {
        Map<String, Object> settings = new TreeMap<>();
        behaviors.forEach(behavior -> settings.putAll(behavior.getRequiredSettings()));
        settings.put("eventQueue", getEventQueue(behaviors));
        settings.put("maxCacheAgeMs", getCacheAgeMs(behaviors));
        return settings;
    }

    public static String getEventQueue(Set<OutstationBehavior> behaviors) {
        if (evictsConnections(behaviors)) {
            return "exclusive";
        }
        return behaviors.contains(SHARED_QUEUE) ? "shared" : "perConnection";
    }

    static boolean hasStationWideQueue(Set<OutstationBehavior> behaviors) {
        return behaviors.contains(STATION_WIDE_CACHE)
                || behaviors.contains(SHARED_QUEUE)
                || behaviors.contains(SINGLE_SOCKET)
                || behaviors.contains(EXCLUSIVE_QUEUE);
    }

    static boolean evictsConnections(Set<OutstationBehavior> behaviors) {
        return behaviors.contains(SINGLE_ACTIVE_CONNECTION)
                || behaviors.contains(STATION_WIDE_CACHE)
                || behaviors.contains(REPEATED_REPLIES)
                || behaviors.contains(SINGLE_SOCKET)
                || behaviors.contains(EXCLUSIVE_QUEUE);
    }

    public static int getCacheAgeMs(Set<OutstationBehavior> behaviors) {
        if (behaviors.contains(STATION_WIDE_CACHE) || behaviors.contains(LAGGING_IMAGE)) {
            return 5_000;
        }
        return behaviors.contains(CACHED_REPLIES) ? 700 : 0;
    }

    /** Returns the generated addresses of {@code station} as an outstation with {@code behaviors} has them. */
    public static StationAddresses adaptAddresses(StationAddresses station, Set<OutstationBehavior> behaviors) {
        return new StationAddresses(
                station.station(),
                station.points().stream()
                        .map(point -> adaptPoint(point, behaviors))
                        .toList());
    }

    private static PointAddress adaptPoint(PointAddress point, Set<OutstationBehavior> behaviors) {
        if (point.isPower()) {
            // It counts kilowatts toward the busbar, in a common address of its own.
            return behaviors.contains(MIXED_POINT_TYPES)
                    ? PointAddress.createPower(
                            point.point(), point.type(), point.commonAddress() + 2, point.address(), -0.001)
                    : point;
        }
        if (point.type().isSensor() && behaviors.contains(TYPE_21)) {
            return PointAddress.createMonitored(
                    point.point(), PointType.NORMALIZED, point.commonAddress(), point.address(), 1000);
        }
        if (!point.type().isSwitch() || !behaviors.contains(MIXED_POINT_TYPES)) {
            return point;
        }
        boolean isPair = point.address() % 2 == 0;
        return new PointAddress(
                point.point(),
                isPair ? PointType.SINGLE_PAIR : PointType.DOUBLE_INVERTED,
                point.commonAddress() + (isPair ? 1 : 0),
                point.address(),
                isPair ? 300_000 + point.address() : PointList.NO_ADDRESS,
                0,
                isPair ? CommandType.SINGLE : CommandType.DOUBLE_INVERTED,
                point.commandAddress(),
                point.synchronizeAddress());
    }

    private Map<String, Object> getRequiredSettings() {
        return switch (this) {
            case SINGLE_ACTIVE_CONNECTION, STATION_WIDE_CACHE, REPEATED_REPLIES, SINGLE_SOCKET, EXCLUSIVE_QUEUE ->
                Map.of("singleActiveConnection", true);
            case UNTAGGED_COMMANDS -> Map.of("commandTimeTags", false);
            case DIRECT_EXECUTE -> Map.of("directExecute", true);
            case PULSE_QUALIFIER -> Map.of("commandQualifier", 1);
            case NO_POLL_TERMINATION -> Map.of("interrogationTermination", false);
            case TLS_1_2 -> Map.of("minTlsVersion", "1.2");
            case READ_ONLY_VOLTAGES -> Map.of("readMissingPoints", true);
            case UNSET_CLOCK -> Map.of("clockSyncIntervalSeconds", 60);
            case SLOW_LINK ->
                Map.of("singleActiveConnection", true, "interrogationGroup", 1, "interrogationIntervalMs", 900);
            default -> Map.of();
        };
    }
}
