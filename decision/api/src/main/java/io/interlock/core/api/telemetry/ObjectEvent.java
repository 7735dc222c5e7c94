package io.interlock.core.api.telemetry;

/**
 * An event of the IEC 104 information object at {@code address}.
 *
 * @param rawValue encoded as on the station link: a {@code SwitchState} number, or volts
 */
public record ObjectEvent(String point, int address, int rawValue) {}
