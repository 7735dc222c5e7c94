package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Facts.Substitution;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.DisconnectorInTravelRule;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.Rule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import org.jspecify.annotations.Nullable;

/** A rule that no later command may make an outstanding permit violate, on one kind of readings. */
final class Obligation {
    final OutstandingCommand permit;
    final Movement movement;
    final Category category;

    /** That of a proof that no world satisfies the formula. The {@link PermitIndex} keeps it valid. */
    @Nullable
    Support support;

    /** The number of searches for a support that have failed in a row. */
    int failureCount;

    /** The readings, and the part of the rule, that an obligation is about. */
    enum Scope {
        RETAINED,
        CURRENT,
        /** Of DISCONNECTOR_IN_TRAVEL, only the disconnectors beside the permit, on its retained readings. */
        ADJACENT
    }

    /** What must be true of a command for a gained violation to count as a conflict. */
    enum Condition {
        NEVER,
        ALWAYS,
        VIOLATES_STATE_RULE,
        REMOVES_BYPASS_OR_SUPPLY
    }

    /** Obligations of one category have the same formula except for its nodes, and the same row in the table of conflicts. */
    record Category(ReasonCode rule, Scope scope, Phase phase, SwitchKind kind, boolean isClose, boolean isSupervised) {
        /** The two tables of conflicts in docs/permits.md. {@code isOpening} means that the device breaks load. */
        Condition getCondition(boolean commandCloses, boolean isOpening) {
            if (scope == Scope.ADJACENT) {
                return commandCloses ? Condition.ALWAYS : Condition.NEVER;
            } else if (rule == ReasonCode.DISCONNECTOR_IN_TRAVEL && commandCloses) {
                return Condition.VIOLATES_STATE_RULE;
            } else if ((scope == Scope.RETAINED) != (phase == Phase.ISSUED || isOpening)
                    || (isOpening && phase == Phase.OVERDUE)) {
                return Condition.NEVER;
            }
            return switch (rule) {
                case ENERGIZE_EARTHED, EARTH_NOT_ISOLATED ->
                    !commandCloses
                            ? Condition.NEVER
                            : kind == SwitchKind.EARTHING_SWITCH ? Condition.ALWAYS : Condition.VIOLATES_STATE_RULE;
                case DISCONNECTOR_IN_TRAVEL, DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_CHARGING ->
                    commandCloses ? Condition.ALWAYS : Condition.REMOVES_BYPASS_OR_SUPPLY;
                case TAGGED -> commandCloses && isClose ? Condition.NEVER : Condition.ALWAYS;
                default -> Condition.ALWAYS;
            };
        }

        boolean countsForAnyCommand() {
            return getCondition(true, false) != Condition.NEVER
                    || getCondition(false, false) != Condition.NEVER
                    || getCondition(false, true) != Condition.NEVER;
        }
    }

    Obligation(OutstandingCommand permit, Movement movement, ReasonCode rule, Scope scope) {
        this.permit = permit;
        this.movement = movement;
        category =
                new Category(rule, scope, permit.phase(), movement.kind(), movement.isClose(), movement.isSupervised());
    }

    Formula createFormula(GridModel model) {
        Rule rule = category.rule().getRule();
        if (category.scope() == Scope.ADJACENT) {
            return DisconnectorInTravelRule.loadsAdjacentDisconnector(movement, RuleScope.of(model));
        }
        return movement.isOpening()
                ? rule.defineOpeningEndangerment(movement, RuleScope.of(model))
                : rule.defineViolation(movement, RuleScope.of(model));
    }

    /** The dispatch of an ISSUED permit checks a hold in the worlds in which an unknown point is open or dead. */
    Facts selectReadings(Facts current) {
        Facts facts = category.scope() == Scope.CURRENT ? current : current.withRetainedReadings(permit);
        return category.rule() == ReasonCode.TAGGED && !permit.isDispatched()
                ? facts.withSubstitution(Substitution.UNKNOWN_POINTS_ACTIVE)
                : facts;
    }

    /**
     * An opening violates a rule only if it does for every value of the unknown readings, and so never while its own
     * position is unknown. A hold still protects one that has a retained position or is in travel.
     */
    boolean isExempt(Facts current) {
        if (category.rule() == ReasonCode.TAGGED) {
            return movement.isOpening()
                    && Status.isSilent(current.withRetainedReadings(permit).getStatus(movement.device()));
        }
        return category.rule().isOpeningRule() && movement.mayOpenAnOpenDevice(selectReadings(current));
    }
}
