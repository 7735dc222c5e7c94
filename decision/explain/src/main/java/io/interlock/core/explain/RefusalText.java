package io.interlock.core.explain;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The message of a {@link Reason}. Its first sentence gives the command, the cause and the remedy. */
public record RefusalText(String message, List<Reference> references) {
    public static final int MAX_LEAD_WORD_COUNT = 40;

    /** Names that would exceed {@link #MAX_LEAD_WORD_COUNT} move to a further sentence. {@code remedy} contains none. */
    public static RefusalText of(
            GridModel model, SwitchMovement movement, ReasonCode code, ReasonClause finding, String remedy) {
        ReasonClause command = describeCommand(model, movement);
        String cause = finding.condition() + finding.clause();
        String lead = formatLead(command.clause(), cause, remedy);
        String details = finding.details();
        if (isTooLong(lead)) {
            String hazard = "this could " + Hazards.getHazard(code);
            lead = formatLead(command.clause(), finding.condition() + hazard, remedy);
            if (isTooLong(lead)) {
                lead = formatLead("switch", hazard, remedy);
                details = " The command is to " + command.clause() + ", but " + cause + "." + details;
            } else {
                details = " In detail, " + finding.clause() + "." + details;
            }
        }
        return new RefusalText(lead + details, ReasonClause.joinReferences(command.references(), finding.references()));
    }

    /** Returns a locked reason without topological detail. */
    public Reason toReason(ReasonCode code, Certainty certainty, Reason.@Nullable Conflict conflict) {
        return Reason.of(code, certainty, message, references, conflict);
    }

    static ReasonClause describeCommand(GridModel model, SwitchMovement movement) {
        if (movement.device() == IdIndex.ABSENT) {
            Reference section = Reference.ofSection(model, model.getNodeSection(movement.node1()));
            return ReasonClause.of("earth " + section.text(), section);
        }
        Reference device = Reference.ofPoint(model, movement.device());
        return ReasonClause.of((movement.isClose() ? "close " : "open ") + device.text(), device);
    }

    private static String formatLead(String command, String cause, String remedy) {
        return "Cannot " + command + ": " + cause + "; " + remedy + ".";
    }

    private static boolean isTooLong(String sentence) {
        int wordCount = 1;
        for (int index = sentence.indexOf(' '); index >= 0; index = sentence.indexOf(' ', index + 1)) {
            wordCount++;
        }
        return wordCount > MAX_LEAD_WORD_COUNT;
    }
}
