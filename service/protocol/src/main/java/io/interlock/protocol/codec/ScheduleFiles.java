package io.interlock.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.model.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a switching schedule from JSON, or from CSV with the columns device, action, and optionally synchronize and note. */
public final class ScheduleFiles {
    public static final int MAX_BYTES = 1 << 20;
    private static final Pattern JSON_START = Pattern.compile("[\\uFEFF\\s]*(\\{|\\[\\s*[{\\]]|//|/\\*)");

    private static final List<String> NOTE_COLUMNS =
            List.of("note", "notes", "comment", "comments", "remark", "remarks", "description");
    private static final List<String> SYNCHRONIZE_COLUMNS = List.of("synchronize", "synchronise", "sync");
    private static final CsvColumns COLUMNS =
            new CsvColumns(List.of("device", "action"), SYNCHRONIZE_COLUMNS, NOTE_COLUMNS);

    private ScheduleFiles() {}

    /** Also accepts the JSON of a {@link Plan}, {@link SupplyPlan} or {@link Remedy}, so that one can be saved and then checked or run. */
    public static Schedule parseSchedule(byte[] content) {
        return parseSchedule(content, null);
    }

    /** As {@link #parseSchedule(byte[])}, with only the order {@code orderNumber} of a supply plan unless that is null. */
    public static Schedule parseSchedule(byte[] content, @Nullable Integer orderNumber) {
        JsonNode json =
                JSON_START.matcher(new String(content, UTF_8)).lookingAt() ? Json.read(content, JsonNode.class) : null;
        if (json != null && json.has("orders")) {
            return selectOrders(Json.read(content, SupplyPlan.class), orderNumber);
        }
        if (orderNumber != null) {
            throw new InvalidInputException("only a supply plan has orders, so there is no order " + orderNumber);
        }
        if (json == null) {
            return parseRows(
                    ScheduleFooter.removeFooter(CsvTable.parse(content, COLUMNS).rows()));
        }
        if (json.has("clearsRefusal")) {
            return convertPlan(Json.read(content, Remedy.class).plan());
        }
        return json.has("feasible") ? convertPlan(Json.read(content, Plan.class)) : Json.read(content, Schedule.class);
    }

    private static Schedule convertPlan(@Nullable Plan plan) {
        if (plan == null || !plan.feasible()) {
            throw new InvalidInputException(
                    plan == null ? "the remedy has no steps" : "the plan is not feasible: " + plan.obstacle());
        }
        return new Schedule(plan.steps());
    }

    private static Schedule selectOrders(SupplyPlan plan, @Nullable Integer orderNumber) {
        List<ScheduleStep> steps = plan.orders().stream()
                .filter(order -> orderNumber == null || order.number() == orderNumber)
                .flatMap(order -> order.steps().stream())
                .toList();
        if (orderNumber != null && steps.isEmpty()) {
            throw new InvalidInputException("the plan has %d orders, so it has no order %d"
                    .formatted(plan.orders().size(), orderNumber));
        }
        if (steps.size() > Schedule.MAX_STEP_COUNT) {
            throw new InvalidInputException("the plan has %d steps, and a schedule at most %d; select one order"
                    .formatted(steps.size(), Schedule.MAX_STEP_COUNT));
        }
        return new Schedule(steps);
    }

    /** A row with only a note adds it to the next step, or else to the last one. */
    private static Schedule parseRows(List<CsvTable.Row> rows) {
        List<ScheduleStep> steps = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (CsvTable.Row row : rows) {
            List<String> rowNotes = NOTE_COLUMNS.stream()
                    .map(row::get)
                    .filter(cell -> !cell.isEmpty())
                    .map(CsvRows::unescapeCell)
                    .toList();
            notes.addAll(rowNotes);
            if (row.cells().stream().filter(cell -> !cell.isEmpty()).count() > rowNotes.size()) {
                try {
                    steps.add(addNotes(parseStep(row), notes));
                } catch (InvalidInputException e) {
                    errors.add(e.getMessage());
                }
                notes.clear();
            }
        }
        if (!errors.isEmpty()) {
            throw new InvalidInputException(Schedule.joinErrors(errors));
        }
        if (!steps.isEmpty()) {
            steps.add(addNotes(
                    steps.removeLast(),
                    notes.stream().map(note -> "Afterwards: " + note).toList()));
        }
        return new Schedule(steps);
    }

    private static ScheduleStep addNotes(ScheduleStep step, List<String> notes) {
        String note =
                Stream.concat(Stream.ofNullable(step.note()), notes.stream()).collect(Collectors.joining("; "));
        return new ScheduleStep(step.device(), step.action(), step.synchronize(), note.isEmpty() ? null : note);
    }

    private static ScheduleStep parseStep(CsvTable.Row row) {
        Action action = switch (row.getRequired("action").toLowerCase(Locale.ROOT)) {
            case "open" -> Action.OPEN;
            case "close" -> Action.CLOSE;
            default -> throw row.createError("action is \"" + row.get("action") + "\", expected OPEN or CLOSE");
        };
        boolean synchronize = SYNCHRONIZE_COLUMNS.stream().anyMatch(row::getBoolean);
        return new ScheduleStep(CsvRows.unescapeCell(row.getRequired("device")), action, synchronize, null);
    }
}
