package io.interlock.core.explain;

import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason.Conflict;
import io.interlock.core.api.Reason.UnknownDevice;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.IndexSet;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes commands, permits and unknown readings by their display names. */
final class ReasonTexts {
    private static final long MIN_AGE_IN_MINUTES_MS = 120_000;

    private final TopologyState state;
    private final GridModel model;
    private final ReadingAges ages;

    ReasonTexts(TopologyState state, ReadingAges ages) {
        this.state = state;
        this.model = state.getModel();
        this.ages = ages;
    }

    ReadingAges getAges() {
        return ages;
    }

    /** Fills a template about {@code permit}. {@code rule} is the code that the permit is involved in. */
    ReasonClause describePermit(MessageTemplate template, OutstandingCommand permit, ReasonCode rule) {
        ReasonClause command = RefusalText.describeCommand(model, SwitchMovement.of(model, permit.command()));
        String clause = template.formatText(Map.of(
                "permit",
                permit.permitId(),
                "holder",
                permit.holder(),
                "command",
                command.clause(),
                "hazard",
                Hazards.getHazard(rule)));
        return command.withClause(clause);
    }

    ReasonClause describeCondition(UncertainCause cause) {
        if (cause.permit() != null) {
            return describePermit(MessageTemplate.OUTSTANDING_PERMIT, cause.permit(), ReasonCode.PERMIT_CONFLICT);
        }
        Reference device = Reference.ofPoint(model, cause.point());
        if (UncertainCause.isTripped(state, cause.point())) {
            MessageTemplate template = cause.isActive() ? MessageTemplate.RECLOSED : MessageTemplate.NOT_RECLOSED;
            return ReasonClause.of(template.formatText(Map.of("device", device.text())), device);
        }
        MessageTemplate template =
                model.isSwitch(cause.point()) ? MessageTemplate.UNKNOWN_SWITCH : MessageTemplate.UNKNOWN_SENSOR;
        String position = cause.isActive() ? "closed" : "open";
        return ReasonClause.of(
                template.formatText(
                        Map.of("device", device.text(), "position", position, "cause", describeCause(cause.point()))),
                device);
    }

    ReasonClause describeHeldSection(int section) {
        Hold hold = state.getHolds(section).getFirst();
        Reference held = Reference.ofSection(model, section);
        return ReasonClause.of(
                        MessageTemplate.HELD_SECTION.formatText(Map.of("section", held.text(), "tag", hold.tagId())),
                        held)
                .withTag(hold.owners(), hold.note());
    }

    List<Reference> listReferences(IntList points) {
        List<Reference> references = new ArrayList<>(points.size());
        points.forEach(point -> references.add(Reference.ofPoint(model, point)));
        return references;
    }

    String describeCause(int point) {
        long ageMs = ages.getAgeMs(point);
        String age = ageMs < 0 ? "no recent report" : "no report for " + formatAge(ageMs);
        return switch (state.getReading(point)) {
            case INTERMEDIATE -> "in travel";
            case FAULTY -> "faulty indication";
            case BAD_QUALITY -> "bad quality";
            case NEVER_REPORTED -> appendOutage("never reported", point);
            case STALE -> appendOutage(age, point);
            case UNCONFIRMED -> "change not yet confirmed";
            case COMMAND_PENDING -> "the station is executing a command";
            case UNREACHABLE -> appendOutage("station unreachable, " + age, point);
            case LIVE -> "its voltage may be about to go";
            case OPEN, CLOSED, DEAD -> throw new IllegalArgumentException("point " + point + " has a known reading");
        };
    }

    private String appendOutage(String cause, int point) {
        String outage = ages.describeOutage(point);
        if (outage == null) {
            return cause;
        }
        return ages.isInQuarantine(point) ? outage : cause + "; " + outage;
    }

    UnknownDevice createUnknownDevice(int point) {
        long ageMs = ages.getAgeMs(point);
        return new UnknownDevice(
                model.getPoints().getId(point),
                model.getStations().getId(model.getPointStation(point)),
                state.getReading(point),
                ageMs < 0 ? null : ageMs);
    }

    Conflict createConflict(OutstandingCommand permit) {
        return new Conflict(
                permit.permitId(),
                permit.holder(),
                model.getPoints().getId(permit.command().device()));
    }

    boolean readsClosed(int device) {
        return state.getReading(device) == Reading.CLOSED;
    }

    /** All points of a station have one age, and a proof reads them mostly in sequence. */
    long getMaxAgeMs(IndexSet points) {
        long maxAgeMs = -1;
        int previousStation = IdIndex.ABSENT;
        for (int position = 0; position < points.size(); position++) {
            int point = points.getMember(position);
            if (model.getPointStation(point) != previousStation) {
                previousStation = model.getPointStation(point);
                maxAgeMs = Math.max(maxAgeMs, ages.getAgeMs(point));
            }
        }
        return maxAgeMs;
    }

    PermitBasis.KnownReading createKnownReading(int point) {
        UnknownDevice device = createUnknownDevice(point);
        return new PermitBasis.KnownReading(device.device(), device.station(), device.cause(), device.ageMs());
    }

    /** Returns the sentence for a permit whose proof relies on readings up to {@code ageMs} old, of which {@code clauses} name some. */
    String formatBasis(String clauses, long ageMs, PermitBasis.@Nullable Waiver waiver) {
        if (waiver == null) {
            return clauses.isEmpty()
                    ? MessageTemplate.NO_RULE_VIOLATED.formatText(Map.of())
                    : formatReadings(MessageTemplate.BASIS, clauses, ageMs);
        }
        String rules = joinItems(waiver.codes().stream().map(ReasonCode::name).toList());
        return MessageTemplate.OVERRIDE_BASIS.formatText(Map.of("override", waiver.overrideId(), "rules", rules))
                + (clauses.isEmpty() ? "" : formatReadings(MessageTemplate.OTHER_RULES_BASIS, clauses, ageMs));
    }

    private String formatReadings(MessageTemplate template, String clauses, long ageMs) {

        return template.formatText(
                Map.of("readings", clauses, "age", ageMs < 0 ? "" : ", " + formatAge(ageMs) + " old"));
    }

    private static String formatAge(long ageMs) {
        if (ageMs >= MIN_AGE_IN_MINUTES_MS) {
            return ageMs / 60_000 + " min";
        }
        return ageMs / 1000 + "." + ageMs % 1000 / 100 + " s";
    }

    static String joinItems(List<String> items) {
        return items.size() == 1
                ? items.getFirst()
                : appendItems(new StringBuilder(), items, 0).toString();
    }

    /** Appends "a, b and c", or "a, b and 3 more". */
    static StringBuilder appendItems(StringBuilder text, List<String> items, int furtherCount) {
        for (int index = 0; index < items.size(); index++) {
            if (index > 0) {
                text.append(index == items.size() - 1 && furtherCount == 0 ? " and " : ", ");
            }
            text.append(items.get(index));
        }
        return furtherCount == 0
                ? text
                : text.append(
                        MessageTemplate.FURTHER_ITEMS.formatText(Map.of("count", Integer.toString(furtherCount))));
    }
}
