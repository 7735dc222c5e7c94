package io.interlock.protocol.simulator;

import static io.interlock.core.Ranges.checkNumber;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the simulator's control API. In an update, a null field keeps its current value. */
public final class ControlMessages {
    public static final int MAX_DURATION_MS = 3_600_000;
    public static final int MAX_UPDATE_RATE = 20_000_000;
    public static final int MAX_KV = 2000;

    private ControlMessages() {}

    /** What the auxiliary contacts of a device report. Only OPEN and CLOSED are states of the main contact. */
    public enum Indication {
        OPEN,
        CLOSED,
        INTERMEDIATE,
        FAULTY,
        BAD_QUALITY
    }

    /** Where a drive stops when it is commanded. */
    public enum Stuck {
        NONE,
        AT_START,
        IN_TRAVEL
    }

    /** A grid-wide disturbance. */
    public enum Scenario {
        /** Clears every injected fault and returns every device to its normal position. */
        NORMAL,
        /** The whole update rate consists of breakers that trip and reclose. */
        POSITION_CHANGES,
        /** A contiguous 40% of the stations lose supply. */
        BLACKOUT,
        /** The grid splits into six islands. */
        ISLANDS,
        /** 10% of the stations are silent, and 0.5% of the devices report bad quality. */
        DEGRADED
    }

    /** The body of {@code PUT /devices/{id}}. */
    public record DeviceUpdate(
            @Nullable Indication position,
            @Nullable Stuck stuck,
            @Nullable Integer chatterPeriodMs) {
        public DeviceUpdate {
            if (position == null && stuck == null && chatterPeriodMs == null) {
                throw new InvalidInputException("position, stuck or chatterPeriodMs is required");
            }
            checkNumber("chatterPeriodMs", chatterPeriodMs, 0, MAX_DURATION_MS);
        }
    }

    /** The body of {@code PUT /sensors/{id}}. */
    public record SensorUpdate(@Nullable Double kv, boolean badQuality) {
        public SensorUpdate {
            if (kv == null && !badQuality) {
                throw new InvalidInputException("kv is required unless badQuality is true");
            }
            checkNumber("kv", kv, 0, MAX_KV);
        }
    }

    /** The body of {@code PUT /power/{id}}. */
    public record PowerUpdate(@Nullable Double mw, boolean badQuality) {
        public PowerUpdate {
            if (mw == null && !badQuality) {
                throw new InvalidInputException("mw is required unless badQuality is true");
            }
            checkNumber("mw", mw, -ModelDefinition.MAX_POWER_MW, ModelDefinition.MAX_POWER_MW);
        }
    }

    /** The reply to {@code GET /power/{id}}. {@code mw} is the report, and null for bad quality. */
    public record PowerState(double trueMw, @Nullable Double mw) {}

    /** The body of {@code PUT /stations/{id}}. */
    public record StationUpdate(
            @Nullable Boolean silent, @Nullable Integer lagMs) {
        public StationUpdate {
            checkNumber("lagMs", lagMs, 0, MAX_DURATION_MS);
        }
    }

    /** The body of {@code POST /stations/{id}/restart}. */
    public record RestartRequest(@Nullable Integer downtimeMs) {
        public RestartRequest {
            checkNumber("downtimeMs", downtimeMs, 0, MAX_DURATION_MS);
        }
    }

    /** The body of {@code POST /stations/{id}/drop-links}. A null {@code gateway} means every link. */
    public record DropLinksRequest(@Nullable String gateway) {}

    /** The body of {@code PUT /settings}, and the reply to {@code GET /settings}. */
    public record Settings(
            @Nullable Integer updateRate, @Nullable Integer travelTimePercent) {
        public Settings {
            checkNumber("updateRate", updateRate, 0, MAX_UPDATE_RATE);
            checkNumber("travelTimePercent", travelTimePercent, 0, 100);
        }
    }

    /** The body of {@code POST /scenarios}. */
    public record ScenarioRequest(Scenario name, @Nullable Long seed) {}

    /** The reply to {@code POST /scenarios}. An island is a live network with a load. */
    public record GridSummary(int islandCount, int loadCount, int deadLoadCount) {}

    /** The reply to {@code POST /lines/{id}/trip}. */
    public record TripResult(List<String> openedBreakers) {}

    /** The reply to {@code GET /devices/{id}}. {@code closed} is the main contact, {@code position} the report. */
    public record DeviceState(boolean closed, Indication position, boolean operating) {}

    /** The reply to {@code GET /sensors/{id}}. {@code kv} is the report, or null for bad quality. */
    public record SensorState(boolean live, @Nullable Double kv) {}

    /** The reply to {@code GET /state}. */
    public record TrueState(List<String> closedDevices, List<String> liveSensors) {}

    /**
     * A contact movement that no command caused: a protection trip, or an auto-reclose if {@code closed}.
     *
     * @param delayMs the time from the arrival of the harmed command at its drive; negative if the movement came first
     */
    public record Trip(String device, boolean closed, long delayMs) {}

    /** A command that caused an accident. {@code cause} is the trip without which the command was safe, if any. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Accident(
            String kind,
            String device,
            String permitId,
            @Nullable Trip cause) {
        /** Returns whether the command was already dispatched when a trip made it unsafe, which no interlock can prevent. */
        public boolean isCausedByLaterTrip() {
            return cause != null && cause.delayMs() >= 0;
        }
    }

    /** The reply to {@code GET /accidents}. */
    public record Accidents(long count, Map<String, Long> countsByKind, List<Accident> latest) {}

    /**
     * The reply to {@code GET /counters}. Counts start with the grid process.
     *
     * @param timeNs the monotonic clock of the grid process, for computing rates
     * @param sentUpdateCount point updates that left a station, counted once however many links carried them
     */
    public record Counters(
            long timeNs,
            long sentUpdateCount,
            long executedCommandCount,
            int operatingDeviceCount,
            long accidentCount) {}
}
