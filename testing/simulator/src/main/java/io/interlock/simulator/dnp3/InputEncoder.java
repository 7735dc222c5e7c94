package io.interlock.simulator.dnp3;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_FAULTY_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InputValue.Kind;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.outstation.EventObject;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePacker;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointType;
import io.interlock.simulator.rtu.Measurements;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.Station;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes the values of a station's points, each a {@code SwitchState} number or volts, as static values and events. */
final class InputEncoder {
    private static final ObjectQualifier SHORT_COUNT = new ObjectQualifier(0x27);
    private static final int FIRST_UNLISTED_INDEX = 10_000;
    private static final int UNLISTED_SIGNAL_COUNT = 1000;
    private static final int UNLISTED_MEASUREMENT_COUNT = 300;
    private static final int NO_POINT = -1;
    private static final int OPEN_CONTACT = 1;
    private static final int CLOSED_CONTACT = 2;
    private static final int RELATIVE_TIME_RANGE_MS = 10_000;

    private final Set<OutstationBehavior> behaviors;
    private final List<List<Input>> inputsByPointIndex = new ArrayList<>();
    private final List<Input> sortedInputs = new ArrayList<>();

    /** An event and its class. Switches are in class 1, and sensors in class 2. */
    record QueuedEvent(int outstationAddress, int classMask, EventObject event) {}

    private record Input(
            int outstationAddress,
            Kind kind,
            int index,
            int pointIndex,
            @Nullable Dnp3Point row) {}

    InputEncoder(Station station, List<Dnp3Point> rows, Set<OutstationBehavior> behaviors) {
        this.behaviors = behaviors;
        Map<String, Dnp3Point> rowsById = rows.stream()
                .filter(row -> row.type().isInModel())
                .collect(Collectors.toMap(Dnp3Point::point, row -> row));
        for (int pointIndex = 0; pointIndex < station.getPoints().size(); pointIndex++) {
            Dnp3Point row = rowsById.get(station.getPoints().get(pointIndex).id());
            List<Input> inputs = new ArrayList<>();
            if (row != null) {
                for (int index : row.listMonitoredAddresses()) {
                    inputs.add(new Input(row.outstationAddress(), row.type().getInputKind(), index, pointIndex, row));
                }
            }
            inputsByPointIndex.add(inputs);
            sortedInputs.addAll(inputs);
        }
        if (behaviors.contains(OutstationBehavior.UNLISTED_POINTS)) {
            for (int count = 0; count < UNLISTED_SIGNAL_COUNT + UNLISTED_MEASUREMENT_COUNT; count++) {
                Kind kind = count < UNLISTED_SIGNAL_COUNT ? Kind.BINARY : Kind.ANALOG;
                sortedInputs.add(new Input(
                        rows.getFirst().outstationAddress(), kind, FIRST_UNLISTED_INDEX + count, NO_POINT, null));
            }
        }
        sortedInputs.sort(Comparator.comparing(Input::kind).thenComparingInt(Input::index));
    }

    void addEvents(List<QueuedEvent> events, int pointIndex, int value, long epochMs) {
        for (Input input : inputsByPointIndex.get(pointIndex)) {
            int classMask = ReadRequest.getClassMask(input.kind() == Kind.ANALOG ? 2 : 1);
            events.add(new QueuedEvent(input.outstationAddress(), classMask, createEvent(input, value, epochMs)));
        }
    }

    /** Adds the inputs that {@code header} reads, in their default variations. Returns false if the outstation has no such group. */
    boolean addStaticValues(
            ResponsePacker packer, int outstationAddress, ObjectBlock header, IntUnaryOperator valueLookup) {
        boolean isClass0 = header.variation().equals(ObjectVariation.ofClass(0));
        boolean isKnown = isClass0;
        ObjectQualifier qualifier = behaviors.contains(OutstationBehavior.UNUSUAL_QUALIFIERS)
                ? ObjectQualifier.INDEXED_16
                : ObjectQualifier.RANGE_16;
        for (Input input : sortedInputs) {
            ObjectVariation variation = getStaticVariation(input.kind());
            if (input.outstationAddress() == outstationAddress
                    && (isClass0 || header.variation().group() == variation.group())) {
                isKnown = true;
                if (isRequested(header, input.index())) {
                    int value = input.pointIndex() == NO_POINT ? 0 : valueLookup.applyAsInt(input.pointIndex());
                    packer.addObject(variation, qualifier, new EncodedObject(input.index(), encodeValue(input, value)));
                }
            }
        }
        return isKnown;
    }

    private static boolean isRequested(ObjectBlock header, int index) {
        if (header.qualifier().hasStartAndStop()) {
            return index >= header.startIndex() && index < header.startIndex() + header.count();
        }
        return header.objects().isEmpty() || header.objects().stream().anyMatch(object -> object.index() == index);
    }

    private static ObjectVariation getStaticVariation(Kind kind) {
        return switch (kind) {
            case BINARY -> new ObjectVariation(1, 2);
            case DOUBLE_BIT -> new ObjectVariation(3, 2);
            case ANALOG -> new ObjectVariation(30, 5);
        };
    }

    private EventObject createEvent(Input input, int value, long epochMs) {
        int statusGroup = input.kind() == Kind.BINARY ? 2 : 4;
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(encodeValue(input, value));
        ObjectVariation variation;
        ObjectBlock commonTime = null;
        if (input.kind() == Kind.ANALOG) {
            variation = new ObjectVariation(32, 5);
        } else if (behaviors.contains(OutstationBehavior.UNTIMED_EVENTS)) {
            variation = new ObjectVariation(statusGroup, 1);
        } else if (behaviors.contains(OutstationBehavior.RELATIVE_TIMES)) {
            variation = new ObjectVariation(statusGroup, 3);
            long offsetMs = epochMs % RELATIVE_TIME_RANGE_MS;
            bytes.write(InputCodec.encodeTime(offsetMs), 0, Short.BYTES);
            commonTime = ObjectBlock.ofObjects(
                    new ObjectVariation(ObjectVariation.COMMON_TIME_GROUP, 1),
                    ObjectQualifier.COUNT_8,
                    List.of(new EncodedObject(ObjectBlock.NO_INDEX, InputCodec.encodeTime(epochMs - offsetMs))));
        } else {
            variation = new ObjectVariation(statusGroup, 2);
            bytes.writeBytes(InputCodec.encodeTime(epochMs));
        }
        ObjectQualifier qualifier =
                behaviors.contains(OutstationBehavior.UNUSUAL_QUALIFIERS) ? SHORT_COUNT : ObjectQualifier.INDEXED_16;
        return new EventObject(variation, qualifier, new EncodedObject(input.index(), bytes.toByteArray()), commonTime);
    }

    private static byte[] encodeValue(Input input, int value) {
        Dnp3Point row = input.row();
        if (input.kind() == Kind.ANALOG) {
            return ByteBuffer.allocate(1 + Float.BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put((byte)
                            (row == null || Measurements.isValid(row, value)
                                    ? InputValue.ONLINE
                                    : InputValue.COMMUNICATION_LOST))
                    .putFloat(row == null ? 0 : (float) Measurements.convertToUnits(row, value))
                    .array();
        }
        return new byte[] {(byte) (row == null ? InputValue.ONLINE : encodeStatusFlags(row, input.index(), value))};
    }

    private static int encodeStatusFlags(Dnp3Point row, int index, int value) {
        int contacts = switch (value) {
            case SWITCH_STATE_INTERMEDIATE_VALUE -> 0;
            case SWITCH_STATE_OPEN_VALUE -> OPEN_CONTACT;
            case SWITCH_STATE_CLOSED_VALUE -> CLOSED_CONTACT;
            case SWITCH_STATE_FAULTY_VALUE -> OPEN_CONTACT | CLOSED_CONTACT;
            default -> -1;
        };
        boolean hasOneContact = row.type() == Dnp3PointType.SINGLE || row.type() == Dnp3PointType.SINGLE_INVERTED;
        if (contacts < 0 || (hasOneContact && Integer.bitCount(contacts) != 1)) {
            return InputValue.COMMUNICATION_LOST;
        }
        int openBit = contacts & OPEN_CONTACT;
        int closedBit = contacts >> 1;
        int stateBits = switch (row.type()) {
            case DOUBLE -> closedBit << 7 | openBit << 6;
            case DOUBLE_INVERTED -> openBit << 7 | closedBit << 6;
            case SINGLE_INVERTED -> openBit << 7;
            default -> (index == row.address() ? closedBit : openBit) << 7;
        };
        return stateBits | InputValue.ONLINE;
    }
}
