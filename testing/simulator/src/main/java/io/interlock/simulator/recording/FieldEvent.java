package io.interlock.simulator.recording;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.interlock.generator.physics.AccidentKind;
import io.interlock.protocol.simulator.ControlMessages.Indication;

/** Something that happened in the field. The listener that receives it supplies the time. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface FieldEvent {
    /** The main contact or the indication of a device changed. Also emitted for each device at start. */
    @JsonTypeName("device")
    record DeviceChanged(String station, String device, boolean closed, Indication position) implements FieldEvent {}

    /** The voltage at a sensor, or its report, changed by more than noise. Also emitted for each sensor at start. */
    @JsonTypeName("sensor")
    record SensorChanged(String station, String sensor, boolean live, int volts) implements FieldEvent {}

    /** A station started with a new epoch and clock, or stopped. */
    @JsonTypeName("station")
    record StationChanged(String station, long epoch, boolean running) implements FieldEvent {}

    /** An echo left the station, {@code probeAgeNs} after its probe arrived. */
    @JsonTypeName("echo")
    record EchoSent(String station, String gateway, long probeId, long sequence, long probeAgeNs)
            implements FieldEvent {}

    /** A copy of a command arrived. {@code state} is the station's answer. */
    @JsonTypeName("commandReceived")
    record CommandReceived(String station, String gateway, String permitId, String device, boolean close, String state)
            implements FieldEvent {}

    /** An RTU told a master that its event queue has overflowed. */
    @JsonTypeName("overflow")
    record OverflowSignaled(String station) implements FieldEvent {}

    /** A drive began to move. */
    @JsonTypeName("commandStarted")
    record CommandStarted(String station, String permitId, String device, boolean close) implements FieldEvent {}

    /** A drive reached its end position. */
    @JsonTypeName("commandExecuted")
    record CommandExecuted(String station, String permitId, String device, boolean close) implements FieldEvent {}

    /** A command caused an accident. */
    @JsonTypeName("accident")
    record AccidentOccurred(String station, String permitId, String device, AccidentKind kind) implements FieldEvent {}
}
