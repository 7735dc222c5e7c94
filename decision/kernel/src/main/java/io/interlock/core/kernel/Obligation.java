package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Facts.Substitution;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.DisconnectorInTravelRule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;

/** A rule that no later command may make an outstanding permit violate, on one kind of readings. {@code groupMask} is that of the {@link ExposureTable}. */
record Obligation(OutstandingCommand permit, SwitchMovement movement, Category category, long groupMask) {
    /** An opening rule protects a permit only when it is LOCKED. */
    boolean isProtected(RuleModes modes, Facts current) {
        RuleMode mode = Rules.getMode(modes, category.rule(), current.getModel(), movement);
        return (category.rule().isOpeningRule() ? mode == RuleMode.LOCKED : mode != RuleMode.DO_NOT_CHECK)
                && !isExempt(current);
    }

    Claim createClaim(Claim.Kind kind, Facts facts) {
        return new Claim(kind, category.rule(), permit, facts, createFormula(RuleScope.of(facts.getModel())));
    }

    private Formula createFormula(RuleScope scope) {
        if (category.rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL) {
            return category.isAdjacent()
                    ? DisconnectorInTravelRule.loadsAdjacentDisconnector(movement, scope)
                    : DisconnectorInTravelRule.loadsTravelingDisconnector(movement, scope);
        }
        return Rules.getRule(category.rule()).defineEndangerment(movement, scope);
    }

    /**
     * The dispatch of an ISSUED permit checks a hold in the worlds in which an unknown point is open or dead. A breaker that
     * has tripped since the dispatch of a disconnector may reclose, and restore its supply or its bypass.
     */
    Facts selectReadings(Facts current) {
        Facts facts = (category.isRetained() ? current.withRetainedReadings(permit) : current)
                .withTripsAfter(category.countsTrips() ? permit.checkVersion() : Facts.NO_TRIPS);
        if (category.ignoresSensors()) {
            return facts.withSubstitution(Substitution.LIVE_SENSORS_UNKNOWN);
        }
        return category.rule() == ReasonCode.TAGGED && !permit.isDispatched()
                ? facts.withSubstitution(Substitution.UNKNOWN_POINTS_ACTIVE)
                : facts;
    }

    /**
     * An opening violates a rule only if it does for every value of the unknown readings, and so never while its own
     * position is unknown. A hold still protects one that has a retained position or is in travel.
     */
    private boolean isExempt(Facts current) {
        if (category.rule() == ReasonCode.TAGGED) {
            return movement.isOpening()
                    && Status.isSilent(current.withRetainedReadings(permit).getStatus(movement.device()));
        }
        return category.rule().isOpeningRule() && movement.mayOpenAnOpenDevice(selectReadings(current));
    }
}
