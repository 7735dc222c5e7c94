package io.interlock.dnp3.pointlist;

import static io.interlock.dnp3.application.RelayControl.CLOSE;
import static io.interlock.dnp3.application.RelayControl.TRIP;

import io.interlock.dnp3.application.RelayControl;
import java.util.Locale;

/** The control codes that close and open a switch, or the kind of output of a {@link Dnp3PointType#PASS_THROUGH} row. */
public enum ControlType {
    TRIP_CLOSE(CLOSE | RelayControl.PULSE_ON, TRIP | RelayControl.PULSE_ON),
    LATCH(RelayControl.LATCH_ON, RelayControl.LATCH_OFF),
    LATCH_INVERTED(RelayControl.LATCH_OFF, RelayControl.LATCH_ON),
    PULSE_ON_OFF(RelayControl.PULSE_ON, RelayControl.PULSE_OFF),
    PULSE(RelayControl.PULSE_ON, RelayControl.PULSE_ON),
    LATCH_ON(RelayControl.LATCH_ON, RelayControl.LATCH_ON),
    CLOSE_PULSE(CLOSE | RelayControl.PULSE_ON, CLOSE | RelayControl.PULSE_ON),
    /** An analog output that passes through. */
    SETPOINT(0, 0),
    /** A binary output that passes through with any control code. */
    RELAY(0, 0);

    private final int closeCode;
    private final int openCode;

    ControlType(int closeCode, int openCode) {
        this.closeCode = closeCode;
        this.openCode = openCode;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getControlCode(boolean isClose) {
        return isClose ? closeCode : openCode;
    }

    public boolean isPassThrough() {
        return this == SETPOINT || this == RELAY;
    }

    /** Returns true if only the index distinguishes an opening from a close. */
    public boolean needsSeparateIndexes() {
        return !isPassThrough() && closeCode == openCode;
    }
}
