package io.interlock.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.Action;
import io.interlock.core.schedule.Plan;
import io.interlock.core.schedule.Schedule;
import io.interlock.core.schedule.ScheduleStep;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads a switching schedule from JSON, or from CSV with the columns device, action, and optionally synchronize and note. */
public final class ScheduleFiles {
    public static final int MAX_BYTES = 1 << 20;
    private static final Pattern JSON_START = Pattern.compile("[\\uFEFF\\s]*(\\{|\\[\\s*[{\\]]|//|/\\*)");

    private ScheduleFiles() {}

    /** Also accepts the JSON of a {@link Plan}, so that a plan can be saved and then checked or run. */
    public static Schedule parseSchedule(byte[] content) {
        if (!JSON_START.matcher(new String(content, UTF_8)).lookingAt()) {
            return new Schedule(CsvTable.parse(content, List.of("device", "action")).rows().stream()
                    .map(ScheduleFiles::parseStep)
                    .toList());
        }
        if (!Json.read(content, JsonNode.class).has("feasible")) {
            return Json.read(content, Schedule.class);
        }
        Plan plan = Json.read(content, Plan.class);
        if (!plan.feasible()) {
            throw new InvalidInputException("the plan is not feasible: " + plan.obstacle());
        }
        return new Schedule(plan.steps());
    }

    private static ScheduleStep parseStep(CsvTable.Row row) {
        Action action = switch (row.getRequired("action").toLowerCase(Locale.ROOT)) {
            case "open" -> Action.OPEN;
            case "close" -> Action.CLOSE;
            default -> throw row.createError("action is \"" + row.get("action") + "\", expected OPEN or CLOSE");
        };
        boolean synchronize = row.getBoolean("synchronize") || row.getBoolean("synchronise");
        String note = row.get("note");
        return new ScheduleStep(row.getRequired("device"), action, synchronize, note.isEmpty() ? null : note);
    }
}
