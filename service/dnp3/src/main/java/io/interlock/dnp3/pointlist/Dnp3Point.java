package io.interlock.dnp3.pointlist;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.Action;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.protocol.pointlist.ListedPoint;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one point. Each kind of input and output has its own, from 0.
 *
 * @param outstationAddress the link address of the outstation that has the point
 * @param address the input; for {@link Dnp3PointType#SINGLE_PAIR}, the closed contact
 * @param openAddress the open contact of a {@link Dnp3PointType#SINGLE_PAIR}
 * @param kvPerUnit the factor from a measured value to kV; 0 unless the point is a sensor
 * @param commandAddress the output that closes the switch, and that opens it unless there is an {@code openCommandAddress}
 * @param synchronizeAddress the output that closes under supervision of the synchro-check relay
 * @param directExecute null selects the setting of the station
 * @param pulseMs null selects the setting of the station
 */
public record Dnp3Point(
        String point,
        Dnp3PointType type,
        int outstationAddress,
        int address,
        int openAddress,
        double kvPerUnit,
        ControlType commandType,
        int commandAddress,
        int openCommandAddress,
        int synchronizeAddress,
        @Nullable Boolean directExecute,
        @Nullable Integer pulseMs,
        double mwPerUnit)
        implements ListedPoint {
    /** The index of an input or output that does not exist. */
    public static final int NO_INDEX = -1;

    public static final int MAX_PULSE_MS = 60_000;

    /** Creates a row that is no power point. */
    public Dnp3Point(
            String point,
            Dnp3PointType type,
            int outstationAddress,
            int address,
            int openAddress,
            double kvPerUnit,
            ControlType commandType,
            int commandAddress,
            int openCommandAddress,
            int synchronizeAddress,
            @Nullable Boolean directExecute,
            @Nullable Integer pulseMs) {
        this(
                point,
                type,
                outstationAddress,
                address,
                openAddress,
                kvPerUnit,
                commandType,
                commandAddress,
                openCommandAddress,
                synchronizeAddress,
                directExecute,
                pulseMs,
                0);
    }

    public static Dnp3Point createPower(String point, int outstationAddress, int address, double mwPerUnit) {
        return new Dnp3Point(
                point,
                Dnp3PointType.ANALOG,
                outstationAddress,
                address,
                NO_INDEX,
                0,
                ControlType.TRIP_CLOSE,
                NO_INDEX,
                NO_INDEX,
                NO_INDEX,
                null,
                null,
                mwPerUnit);
    }

    /** Returns the inputs, in the order of their contacts. */
    public List<Integer> listMonitoredAddresses() {
        return listPresentIndexes(address, openAddress);
    }

    public List<Integer> listCommandAddresses() {
        return listPresentIndexes(commandAddress, openCommandAddress, synchronizeAddress);
    }

    /** Names each input and output of this row. No other row of its outstation may have one of them. */
    public List<String> describeIndexes() {
        String suffix = " of outstation address " + outstationAddress;
        return Stream.concat(
                        listMonitoredAddresses().stream().map(index -> describeInput(index) + suffix),
                        listCommandAddresses().stream()
                                .map(index -> (commandType == ControlType.SETPOINT ? "analog" : "binary") + " output "
                                        + index + suffix))
                .toList();
    }

    public String describeInput(int index) {
        return type.getInputKind().name().toLowerCase(Locale.ROOT).replace('_', '-') + " input " + index;
    }

    /** Returns the control that operates this switch, or null if the row has no output for it. */
    public @Nullable RelayControl createControl(boolean isClose, boolean synchronize, int defaultPulseMs) {
        int index = synchronize
                ? synchronizeAddress
                : isClose || openCommandAddress == NO_INDEX ? commandAddress : openCommandAddress;
        int code = commandType.getControlCode(isClose);
        boolean isLatch = code == RelayControl.LATCH_ON || code == RelayControl.LATCH_OFF;
        return index == NO_INDEX
                ? null
                : new RelayControl(
                        index,
                        code,
                        1,
                        isLatch ? 0 : requireNonNullElse(pulseMs, defaultPulseMs),
                        0,
                        RelayControl.SUCCESS);
    }

    /** Returns what {@code controlCode} at the binary output {@code index} does to this switch, or null if the row does not say. */
    public @Nullable Action findAction(long index, int controlCode) {
        if (index == NO_INDEX || !type.isSwitch()) {
            return null;
        }
        if (controlCode == commandType.getControlCode(true)
                && (index == commandAddress || index == synchronizeAddress)) {
            return Action.CLOSE;
        }
        // The synchronizing output may close on any code, and an opening is permitted even for an unknown position.
        boolean isOpeningIndex = index == (openCommandAddress == NO_INDEX ? commandAddress : openCommandAddress);
        return isOpeningIndex && controlCode == commandType.getControlCode(false) ? Action.OPEN : null;
    }

    @Override
    public boolean hasCommandAddress() {
        return commandAddress != NO_INDEX;
    }

    @Override
    public boolean hasSynchronizeAddress() {
        return synchronizeAddress != NO_INDEX;
    }

    @Override
    public @Nullable String findUninvertedCommandType() {
        return type == Dnp3PointType.DOUBLE_INVERTED && commandType == ControlType.LATCH ? commandType.getName() : null;
    }

    private static List<Integer> listPresentIndexes(Integer... indexes) {
        return Stream.of(indexes).filter(index -> index != NO_INDEX).toList();
    }
}
