package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The movements that the service recorded. */
final class MovementHistory {
    /** {@code permitId} is empty for a movement without a permit. */
    record RecordedMovement(long version, boolean isClose, boolean isUncommanded, String permitId, long omittedCount) {}

    /** Newest first, as the service lists them. */
    private final Map<String, List<RecordedMovement>> movementsByDevice = new HashMap<>();

    private final boolean isRecorded;

    MovementHistory(RecordDirectory directory) {
        isRecorded = Files.exists(directory.getMovementFile(0));
        for (int pageIndex = 0; Files.exists(directory.getMovementFile(pageIndex)); pageIndex++) {
            JsonFiles.readObject(directory.getMovementFile(pageIndex))
                    .required("movements")
                    .forEach(this::addMovement);
        }
    }

    private void addMovement(JsonNode json) {
        movementsByDevice
                .computeIfAbsent(json.path("device").asText(), device -> new ArrayList<>())
                .add(new RecordedMovement(
                        json.path("networkVersion").asLong(),
                        json.path("action").asText().equals("CLOSE"),
                        json.path("cause").asText().equals("UNCOMMANDED"),
                        json.path("permitId").asText(""),
                        json.path("omittedCount").asLong()));
    }

    boolean isRecorded() {
        return isRecorded;
    }

    /** Returns the movements of {@code device}, oldest first. */
    List<RecordedMovement> listMovements(Grid.Point device) {
        return movementsByDevice.getOrDefault(device.id(), List.of()).reversed();
    }

    /** Returns the position after the last movement up to {@code version}; UNKNOWN if there is none, or it may be omitted. */
    Value getRecordedPosition(Grid.Point device, long version) {
        Value position = Value.UNKNOWN;
        for (RecordedMovement movement : listMovements(device)) {
            if (movement.version() > version) {
                return movement.omittedCount() > 0 ? Value.UNKNOWN : position;
            }
            position = Value.fromBoolean(movement.isClose());
        }
        return position;
    }
}
