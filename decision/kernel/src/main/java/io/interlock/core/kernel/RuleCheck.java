package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Facts.Substitution.LIVE_SENSORS_UNKNOWN;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.PlainBounds;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.Rule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks the own rules of one movement.
 *
 * @param facts the current ones, without a permit for {@code movement}
 * @param supports receives those of the rules that pass
 */
record RuleCheck(SwitchMovement movement, Facts facts, ClaimChecker checker, Map<ReasonCode, Support> supports) {
    RuleCheck(SwitchMovement movement, Facts facts, ClaimChecker checker) {
        this(movement, facts, checker, new EnumMap<>(ReasonCode.class));
    }

    /** A synchronizing close may wait for minutes, so a live sensor does not show that a disconnector is already loaded. */
    static boolean ignoresSensors(ReasonCode rule, boolean synchronizes) {
        return synchronizes && rule == ReasonCode.DISCONNECTOR_IN_TRAVEL;
    }

    List<Claim> findViolations(RuleModes modes, boolean synchronizes) {
        List<Claim> violations = new ArrayList<>();
        for (ReasonCode code : movement.mayOpenAnOpenDevice(facts) ? List.<ReasonCode>of() : ReasonCode.CHECKED_CODES) {
            if (Rules.getMode(modes, code, facts.getModel(), movement) != RuleMode.DO_NOT_CHECK) {
                boolean ignoresSensors = ignoresSensors(code, synchronizes);
                Claim claim = createClaim(Kind.COMMAND_PASSES, code, ignoresSensors);
                if (supports.computeIfAbsent(code, unused -> checker.recordSupport(claim)) == null) {
                    violations.add(claim);
                }
            }
        }
        return violations;
    }

    boolean violatesLockedRule(List<Claim> violations, RuleModes modes) {
        return violations.stream()
                .anyMatch(claim -> Rules.getMode(modes, claim.rule(), facts.getModel(), movement) == RuleMode.LOCKED);
    }

    /**
     * Removes from {@code violations}, none of which may be LOCKED, each opening rule that the prover left undecided, if the
     * plain bounds refute it, or if they leave it open, an unknown reading is involved and no timeout shortened the search.
     * Returns its value on the bounds.
     */
    Map<ReasonCode, Truth> removeUndecidedOpeningRules(List<Claim> violations) {
        Map<ReasonCode, Truth> valueByRule = new EnumMap<>(ReasonCode.class);
        for (Claim claim : violations) {
            if (claim.rule().isOpeningRule() && checker.prover().hasReachedWorkLimit(claim)) {
                PlainBounds bounds = new PlainBounds(new WorldSet(claim.facts()), checker.traversal());
                if (bounds.provesFormula(not(claim.formula()))) {
                    valueByRule.put(claim.rule(), Truth.FALSE);
                } else if (!checker.prover().wasInterrupted(claim)
                        && !isViolatedForUniformPositions(claim)
                        && bounds.involvesUnknownReading(claim.formula())) {
                    valueByRule.put(claim.rule(), Truth.UNCERTAIN);
                }
            }
        }
        violations.removeIf(claim -> valueByRule.containsKey(claim.rule()));
        return valueByRule;
    }

    /** Tries the plain bounds with the permitted devices all open, and all closed. */
    private boolean isViolatedForUniformPositions(Claim claim) {
        return Stream.of(IntSet.of(), IntSets.fromTo(0, facts.getModel().getSwitchCount()))
                .map(closedDevices -> WorldSet.ofSelection(claim.facts(), new Step.PermitPositions(closedDevices)))
                .anyMatch(worlds -> new PlainBounds(worlds, checker.traversal()).provesFormula(claim.formula()));
    }

    /** An override covers an OVERRIDABLE rule that concerns no further element and depends on no unknown reading. */
    boolean isWaived(Claim violation, Map<ReasonCode, IntSet> waivers) {
        Rule rule = Rules.getRule(violation.rule());
        IntSet elements = waivers.get(violation.rule());
        if (elements == null || violation.kind() == Kind.PASSES_AFTER_RECLOSE) {
            return false;
        }
        Formula furtherElement = rule.namesLoads() || rule.namesDisconnectors()
                ? rule.defineViolation(movement, new RuleScope(facts.getModel(), elements, IdIndex.ABSENT))
                : Formula.of(false);
        return checker.isProven(violation.withFormula(Kind.NO_FURTHER_ELEMENT, furtherElement))
                && isIndependentOfUnknowns(violation);
    }

    /** An opening rule is independent of the unknown readings by its definition. */
    boolean isIndependentOfUnknowns(Claim violation) {
        Formula known = Rules.getRule(violation.rule()).defineKnownViolation(movement, RuleScope.of(facts.getModel()));
        return violation.rule().isOpeningRule()
                || checker.isProven(violation.withFormula(Kind.INDEPENDENT_OF_UNKNOWNS, Formula.negateExactly(known)));
    }

    /** Returns whether the movement is proven to pass {@code rule}, whatever its mode, with live sensors taken as unknown. */
    boolean passesWithoutSensors(ReasonCode rule) {
        Support support = supports.get(rule);
        return (support != null && support.agreesWith(facts.withSubstitution(LIVE_SENSORS_UNKNOWN)))
                || checker.isProven(createClaim(Kind.PASSES_WITHOUT_SENSORS, rule, true));
    }

    private Claim createClaim(Kind kind, ReasonCode rule, boolean ignoresSensors) {
        Formula formula = Rules.getRule(rule).defineViolation(movement, RuleScope.of(facts.getModel()));
        return new Claim(kind, rule, null, selectFacts(ignoresSensors), formula);
    }

    private Facts selectFacts(boolean ignoresSensors) {
        return ignoresSensors ? facts.withSubstitution(LIVE_SENSORS_UNKNOWN) : facts;
    }
}
