package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.List;

/**
 * The obligations that have the same formula except for its nodes, and the same row in the table of conflicts.
 *
 * @param isAdjacent selects the part of DISCONNECTOR_IN_TRAVEL for disconnectors beside the permit, not for traveling ones
 * @param isRetained whether the formula is read on the permit's retained readings, or on the current ones
 * @param ignoresSensors whether live sensors are taken as unknown, as in DISCONNECTOR_IN_TRAVEL for a synchronizing close
 */
record Category(
        ReasonCode rule,
        boolean isAdjacent,
        boolean isRetained,
        boolean ignoresSensors,
        Phase phase,
        SwitchKind kind,
        boolean isClose) {
    /** What must be true of a command for a gained violation to count as a conflict. */
    enum Condition {
        NEVER,
        ALWAYS,
        VIOLATES_STATE_RULE,
        REMOVES_BYPASS_OR_SUPPLY
    }

    /** Lists the categories of all permits. An ISSUED permit is protected only on its retained readings. */
    static List<Category> listAll() {
        List<Category> categories = new ArrayList<>();
        for (ReasonCode rule : ReasonCode.CHECKED_CODES) {
            for (Phase phase : Phase.values()) {
                for (SwitchKind kind : SwitchKind.values()) {
                    for (int flags = 0; flags < (rule == ReasonCode.DISCONNECTOR_IN_TRAVEL ? 16 : 4); flags++) {
                        categories.add(new Category(
                                rule,
                                (flags & 4) != 0,
                                (flags & 2) != 0,
                                (flags & 8) != 0,
                                phase,
                                kind,
                                (flags & 1) != 0));
                    }
                }
            }
        }
        categories.removeIf(category -> category.phase == Phase.ISSUED && !category.isRetained);
        return categories;
    }

    /** Returns a number that is distinct for the categories of one permit. Its lowest bit is {@code isRetained}. */
    int getNumber() {
        return 4 * rule.ordinal() + (isAdjacent ? 0 : 2) + (isRetained ? 1 : 0);
    }

    /** Returns whether the breakers that have tripped since the dispatch of the permit are taken as unknown. */
    boolean countsTrips() {
        return phase != Phase.ISSUED
                && (rule == ReasonCode.DISCONNECTOR_UNDER_LOAD || rule == ReasonCode.DISCONNECTOR_CHARGING);
    }

    /** The two tables of conflicts in docs/permits.md. {@code isOpening} means that the command opens a load-breaking device. */
    Condition getCondition(boolean commandCloses, boolean isOpening) {
        if (rule == ReasonCode.DISCONNECTOR_IN_TRAVEL && commandCloses && phase == Phase.ISSUED) {
            return isAdjacent && isRetained ? Condition.ALWAYS : Condition.VIOLATES_STATE_RULE;
        } else if (isRetained != (phase == Phase.ISSUED || isOpening) || (isOpening && phase == Phase.OVERDUE)) {
            return Condition.NEVER;
        } else if (phase != Phase.ISSUED && ReasonCode.STATE_RULES.contains(rule)) {
            return Condition.ALWAYS;
        }
        Condition ofClose = rule == ReasonCode.EARTH_NOT_ISOLATED && kind == SwitchKind.EARTHING_SWITCH
                ? Condition.ALWAYS
                : Condition.VIOLATES_STATE_RULE;
        return switch (rule) {
            case ENERGIZE_EARTHED, EARTH_NOT_ISOLATED -> commandCloses ? ofClose : Condition.NEVER;
            case DISCONNECTOR_IN_TRAVEL, DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_CHARGING ->
                commandCloses ? Condition.ALWAYS : Condition.REMOVES_BYPASS_OR_SUPPLY;
            case TAGGED -> commandCloses && isClose ? Condition.NEVER : Condition.ALWAYS;
            default -> Condition.ALWAYS;
        };
    }
}
