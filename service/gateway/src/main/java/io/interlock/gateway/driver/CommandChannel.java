package io.interlock.gateway.driver;

import io.interlock.core.api.telemetry.FieldCommand;
import org.jspecify.annotations.Nullable;

/** Encodes the steps of one command for one connection. */
public interface CommandChannel {
    /** A request to the station. */
    enum Step {
        SELECT,
        OPERATE,
        CANCEL
    }

    /** Returns why the configuration does not allow the command to be sent. If it is not null, no other method may be called. */
    @Nullable
    String describeObstacle();

    /** Implements {@link #describeObstacle()}. {@code hasAddress} is true if the point list has the address that {@code command} needs. */
    static @Nullable String describeObstacle(FieldCommand command, StationSettings settings, boolean hasAddress) {
        if (settings.isShadow()) {
            return "the station is in shadow mode";
        }
        return hasAddress
                ? null
                : "the point list has no " + (command.synchronize() ? "synchronize_address" : "command_address")
                        + " for the device";
    }

    /** Returns the {@link CommandResponse#commandKey} of its responses, which equal commands share. */
    long getCommandKey();

    int getPollGroup();

    boolean usesDirectExecute();

    /** Returns true if the switch has a single contact, which shows the target position from the start of the travel. */
    boolean showsTargetDuringTravel();

    /** Returns true if a step would be transmitted at once, and not queued for an unknown time. */
    boolean isWindowOpen();

    void sendStep(Step step);

    /** Names the cause of a rejection, and the settings that can remove it. */
    String describeRejection(CommandResponse response);

    /** Returns what to check if the station ignores selects. */
    String describeSelectSettings();
}
