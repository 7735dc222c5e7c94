package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Footprint;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An outstanding permit, with the rules that no later command may make it violate. */
final class ProtectedPermit {
    /** A larger support costs more to watch than it saves. */
    private static final int MAX_SUPPORT_SIZE = 2_048;

    private static final int MAX_RENEWAL_INTERVAL = 1_024;
    private static final int MIN_CANDIDACIES_FOR_FOOTPRINTS = 4;

    final OutstandingCommand permit;
    final List<Obligation> obligations;

    private final Map<ReasonCode, Footprint> footprints = new EnumMap<>(ReasonCode.class);
    private int candidateCount;
    private int renewalInterval = 1;
    private int checksUntilRenewal;

    /** {@code support} is that of a checked proof that no world satisfies {@code formula}. It may be out of date. */
    record Obligation(
            ReasonCode rule, Formula formula, @Nullable Support support) {
        boolean isProven(Facts facts) {
            return support != null && support.agreesWith(facts);
        }

        Obligation withSupport(@Nullable Support newSupport) {
            return newSupport == null || newSupport.getKeys().size() > MAX_SUPPORT_SIZE
                    ? this
                    : new Obligation(rule, formula, newSupport);
        }
    }

    ProtectedPermit(OutstandingCommand permit, List<Obligation> obligations) {
        this.permit = permit;
        this.obligations = new ArrayList<>(obligations);
    }

    /** An opening rule protects a permit only when it is LOCKED. {@code supports} prove the command's own rules. */
    static List<Obligation> listObligations(
            Command command, GridModel model, RuleModes modes, Map<ReasonCode, Support> supports) {
        List<Obligation> obligations = new ArrayList<>();
        Movement movement = Movement.of(model, command);
        for (ReasonCode code : ReasonCode.CHECKED_CODES) {
            RuleMode mode = modes.getMode(code, model, movement);
            if (mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !code.isOpeningRule())) {
                obligations.add(
                        movement.isOpening()
                                ? new Obligation(
                                        code,
                                        code.getRule().defineOpeningEndangerment(movement, RuleScope.of(model)),
                                        null)
                                : new Obligation(
                                                code,
                                                code.getRule().defineViolation(movement, RuleScope.of(model)),
                                                null)
                                        .withSupport(supports.get(code)));
            }
        }
        obligations.removeIf(obligation -> obligation.formula().isConstant(false));
        return obligations;
    }

    /**
     * An opening violates a rule only if it does for every value of the unknown readings, and so never while its own
     * position is unknown. A hold still protects one that has a retained position or is in travel.
     */
    boolean isExemptFrom(ReasonCode rule, Facts facts) {
        Movement movement = Movement.of(facts.getModel(), permit.command());
        if (rule == ReasonCode.TAGGED) {
            return movement.isOpening()
                    && Status.isSilent(facts.withRetainedReadings(permit).getStatus(movement.device()));
        }
        return rule.isOpeningRule() && movement.mayOpenAnOpenDevice(facts);
    }

    /** Returns whether this permit has been a candidate often enough for the footprints of its rules to pay. */
    boolean countCandidacy() {
        candidateCount = Math.min(candidateCount + 1, MIN_CANDIDACIES_FOR_FOOTPRINTS);
        return candidateCount == MIN_CANDIDACIES_FOR_FOOTPRINTS;
    }

    Footprint getFootprint(Obligation obligation) {
        return footprints.computeIfAbsent(obligation.rule(), unused -> new Footprint(obligation.formula()));
    }

    boolean isProven(Facts facts) {
        for (Obligation obligation : obligations) {
            if (!obligation.isProven(facts)) {
                return false;
            }
        }
        return true;
    }

    /** Counts one check, and returns whether it searched for missing proofs. The searches back off exponentially. */
    boolean renewProofs(Facts current, ClaimChecker checker) {
        if (checksUntilRenewal-- > 0) {
            return false;
        }
        checksUntilRenewal = renewalInterval;
        renewalInterval = Math.min(MAX_RENEWAL_INTERVAL, 16 * renewalInterval);
        Facts facts = current.withRetainedReadings(permit);
        obligations.replaceAll(obligation -> obligation.isProven(facts) || isExemptFrom(obligation.rule(), facts)
                ? obligation
                : obligation.withSupport(checker.findSupport(
                        new Claim(Claim.Kind.PERMIT_PASSES, obligation.rule(), permit, facts, obligation.formula()))));
        return true;
    }
}
