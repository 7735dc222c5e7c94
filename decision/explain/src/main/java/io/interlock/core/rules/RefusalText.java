package io.interlock.core.rules;

import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.List;

/** The message of a {@link Reason}. Its first sentence gives the command, the cause and the remedy. */
public record RefusalText(String message, List<Reference> references) {
    public static final int MAX_LEAD_WORD_COUNT = 40;

    /** Names that would exceed {@link #MAX_LEAD_WORD_COUNT} move to a further sentence. {@code remedy} contains none. */
    public static RefusalText of(GridModel model, Movement movement, ReasonCode code, Finding finding, String remedy) {
        Finding command = describeCommand(model, movement);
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
        return new RefusalText(lead + details, Finding.joinReferences(command.references(), finding.references()));
    }

    static Finding describeCommand(GridModel model, Movement movement) {
        if (movement.device() == IdIndex.ABSENT) {
            Reference section = Reference.ofSection(model, model.getNodeSection(movement.node1()));
            return Finding.of("apply a portable earth to " + section.text(), section);
        }
        Reference device = Reference.ofPoint(model, movement.device());
        return Finding.of((movement.isClose() ? "close " : "open ") + device.text(), device);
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
