package io.interlock.iec104.pointlist;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The optional settings of a row's command address. Null selects the setting of the station.
 *
 * @param passThroughKinds what a {@link PointType#PASS_THROUGH} row names; see {@link #allowsPassThrough}
 */
public record CommandOptions(
        @Nullable Boolean directExecute, @Nullable Integer qualifier, Set<CommandKind> passThroughKinds) {
    public static final CommandOptions DEFAULT = new CommandOptions(null, null, Set.of());

    /** A row that names no kind allows regulating steps and setpoints. */
    public boolean allowsPassThrough(CommandKind kind) {
        return passThroughKinds.isEmpty()
                ? kind == CommandKind.STEP || kind == CommandKind.SETPOINT
                : passThroughKinds.contains(kind);
    }
}
