package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointType;
import io.interlock.simulator.rtu.Measurements;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.Station;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes the values that an outstation reports for the points of its point list. */
final class ProcessImage {
    private static final int FIRST_UNLISTED_ADDRESS = 1_000_000;
    private static final int UNLISTED_SIGNAL_COUNT = 1000;
    private static final int UNLISTED_MEASUREMENT_COUNT = 300;

    private final Set<OutstationBehavior> behaviors;
    private final @Nullable PointAddress[] addressesByIndex;
    private final List<PointAddress> overflowPoints;
    private final Set<Integer> commonAddresses;

    ProcessImage(Station station, StationAddresses addresses, Set<OutstationBehavior> behaviors) {
        this.behaviors = behaviors;
        Map<String, PointAddress> addressesById = addresses.points().stream()
                .filter(point -> point.type().isInModel())
                .collect(Collectors.toMap(PointAddress::point, Function.identity()));
        addressesByIndex = station.getPoints().stream()
                .map(point -> addressesById.get(point.id()))
                .toArray(PointAddress[]::new);
        overflowPoints = addresses.points().stream()
                .filter(point -> point.type() == PointType.OVERFLOW)
                .toList();
        commonAddresses =
                addresses.points().stream().map(PointAddress::commonAddress).collect(Collectors.toSet());
    }

    boolean hasCommonAddress(int commonAddress) {
        return commonAddresses.contains(commonAddress);
    }

    void addEvent(AsduPacker packer, int pointIndex, int value, long timeTag) {
        PointAddress point = addressesByIndex[pointIndex];
        if (point != null) {
            addPoint(packer, point, point.type().getTaggedType(), value, timeTag);
        }
    }

    List<byte[]> createOverflowEvents(long timeTag) {
        AsduPacker events = new AsduPacker();
        overflowPoints.forEach(point -> events.addObject(
                AsduType.M_SP_TB_1, point.commonAddress(), new InformationObject(point.address(), 1, 0, timeTag)));
        return events.drainAsdus(Cause.SPONTANEOUS);
    }

    /** {@code valueLookup} maps a point index to the value in the reply. */
    List<byte[]> createInterrogationReply(int commonAddress, int qualifier, IntUnaryOperator valueLookup) {
        boolean omitsSensors = behaviors.contains(OutstationBehavior.READ_ONLY_VOLTAGES);
        AsduPacker reply = packPoints(
                commonAddress, point -> !(omitsSensors && point.type().isSensor()), valueLookup);
        if (behaviors.contains(OutstationBehavior.UNLISTED_POINTS) && qualifier == Asdu.GENERAL_INTERROGATION) {
            for (int index = 0; index < UNLISTED_SIGNAL_COUNT + UNLISTED_MEASUREMENT_COUNT; index++) {
                reply.addObject(
                        index < UNLISTED_SIGNAL_COUNT ? AsduType.M_SP_NA_1 : AsduType.M_ME_NC_1,
                        commonAddress,
                        new InformationObject(FIRST_UNLISTED_ADDRESS + index, 0, 0, 0));
            }
        }
        return reply.drainAsdus(qualifier);
    }

    /** Returns no ASDU if no point has {@code address}. */
    List<byte[]> createReadReply(int commonAddress, int address, IntUnaryOperator valueLookup) {
        return packPoints(commonAddress, point -> point.listMonitoredAddresses().contains(address), valueLookup)
                .drainAsdus(Cause.REQUESTED);
    }

    private AsduPacker packPoints(int commonAddress, Predicate<PointAddress> filter, IntUnaryOperator valueLookup) {
        AsduPacker packer = new AsduPacker();
        for (int index = 0; index < addressesByIndex.length; index++) {
            PointAddress point = addressesByIndex[index];
            if (point != null && point.commonAddress() == commonAddress && filter.test(point)) {
                addPoint(packer, point, point.type().getUntaggedType(), valueLookup.applyAsInt(index), 0);
            }
        }
        return packer;
    }

    private void addPoint(AsduPacker packer, PointAddress point, AsduType defaultType, int value, long timeTag) {
        boolean omitsQuality = point.type() == PointType.NORMALIZED
                && Measurements.isValid(point, value)
                && behaviors.contains(OutstationBehavior.TYPE_21);
        AsduType type = omitsQuality ? AsduType.M_ME_ND_1 : defaultType;
        packer.addObject(type, point.commonAddress(), ValueEncoder.encodeValue(point, point.address(), value, timeTag));
        if (point.type() == PointType.SINGLE_PAIR) {
            packer.addObject(
                    type, point.commonAddress(), ValueEncoder.encodeValue(point, point.openAddress(), value, timeTag));
        }
    }
}
