package io.interlock.simulator.dnp3;

import io.interlock.dnp3.pointlist.ControlType;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointType;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What {@link OutstationBehavior}s mean for a DNP3 station. It ignores those that only IEC 104 can have. */
public final class Dnp3Behaviors {
    private static final List<OutstationBehavior> COMMAND_BEHAVIORS = List.of(
            OutstationBehavior.OPERATE_ON_SELECT,
            OutstationBehavior.DIRECT_EXECUTE,
            OutstationBehavior.CONFIRMED_RESPONSES,
            OutstationBehavior.HIDDEN_TRAVEL);
    private static final List<OutstationBehavior> VARIANTS = List.of(
            OutstationBehavior.CACHED_REPLIES,
            OutstationBehavior.MIXED_POINT_TYPES,
            OutstationBehavior.UNSOLICITED_EVENTS,
            OutstationBehavior.SMALL_FRAGMENTS,
            OutstationBehavior.UNUSUAL_QUALIFIERS,
            OutstationBehavior.CONFIRMED_LINK,
            OutstationBehavior.RELATIVE_TIMES,
            OutstationBehavior.UNTIMED_EVENTS,
            OutstationBehavior.UNSET_CLOCK,
            OutstationBehavior.UNLISTED_POINTS,
            OutstationBehavior.STATION_WIDE_CACHE);
    private static final int SECOND_CONTACT_OFFSET = 2000;

    private Dnp3Behaviors() {}

    /** Returns at most one behavior of commands and one other variant. Successive indices cover every such pair. */
    public static Set<OutstationBehavior> mixBehaviors(int index) {
        Set<OutstationBehavior> behaviors = EnumSet.noneOf(OutstationBehavior.class);
        for (List<OutstationBehavior> group : List.of(COMMAND_BEHAVIORS, VARIANTS)) {
            group.stream().skip(index % (group.size() + 1)).findFirst().ifPresent(behaviors::add);
        }
        return behaviors;
    }

    /** Returns the station settings with which a gateway can operate an outstation that has {@code behaviors}. */
    public static Map<String, Object> getGatewaySettings(Set<OutstationBehavior> behaviors) {
        Map<String, Object> settings = new TreeMap<>(OutstationBehavior.getGatewaySettings(addDefaultQueue(behaviors)));
        settings.keySet().retainAll(Set.of("eventQueue", "maxCacheAgeMs", "directExecute", "minTlsVersion"));
        return settings;
    }

    /** Returns the generated {@code points} as an outstation with {@code behaviors} has them. */
    public static List<Dnp3Point> adaptPoints(List<Dnp3Point> points, Set<OutstationBehavior> behaviors) {
        return behaviors.contains(OutstationBehavior.MIXED_POINT_TYPES)
                ? points.stream().map(Dnp3Behaviors::mixPointType).toList()
                : points;
    }

    static Set<OutstationBehavior> addDefaultQueue(Set<OutstationBehavior> behaviors) {
        Set<OutstationBehavior> result = EnumSet.noneOf(OutstationBehavior.class);
        result.addAll(behaviors);
        if (!behaviors.contains(OutstationBehavior.SHARED_QUEUE)
                && !behaviors.contains(OutstationBehavior.QUEUE_PER_CONNECTION)) {
            result.add(OutstationBehavior.EXCLUSIVE_QUEUE);
        }
        return result;
    }

    /** Every second switch moves to the next outstation address, with two binary inputs and two outputs. */
    private static Dnp3Point mixPointType(Dnp3Point point) {
        if (point.isPower()) {
            // It counts kilowatts toward the busbar, at an outstation address of its own.
            return Dnp3Point.createPower(point.point(), point.outstationAddress() + 2, point.address(), -0.001);
        }
        if (!point.type().isSwitch()) {
            return point;
        }
        boolean isPair = point.address() % 2 == 0;
        return new Dnp3Point(
                point.point(),
                isPair ? Dnp3PointType.SINGLE_PAIR : Dnp3PointType.DOUBLE_INVERTED,
                point.outstationAddress() + (isPair ? 1 : 0),
                point.address(),
                isPair ? SECOND_CONTACT_OFFSET + point.address() : Dnp3Point.NO_INDEX,
                0,
                isPair ? ControlType.PULSE : ControlType.LATCH_INVERTED,
                point.commandAddress(),
                isPair ? SECOND_CONTACT_OFFSET + point.commandAddress() : Dnp3Point.NO_INDEX,
                point.synchronizeAddress(),
                null,
                null);
    }
}
