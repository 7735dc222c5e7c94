package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An outstanding permit, with the rules that no later command may make it violate. */
final class ProtectedPermit {
    final OutstandingCommand permit;
    final List<Obligation> obligations;

    /** {@code support} is that of a checked proof that no world satisfies {@code formula}. It may be out of date. */
    record Obligation(
            ReasonCode rule, Formula formula, @Nullable Support support) {
        boolean isProven(Facts facts) {
            return support != null && support.agreesWith(facts);
        }
    }

    ProtectedPermit(OutstandingCommand permit, List<Obligation> obligations) {
        this.permit = permit;
        this.obligations = new ArrayList<>(obligations);
    }

    /** An opening rule protects a permit only when it is LOCKED. */
    static List<Obligation> listObligations(Command command, GridModel model, RuleModes modes) {
        List<Obligation> obligations = new ArrayList<>();
        Movement movement = Movement.of(model, command);
        for (ReasonCode code : ReasonCode.CHECKED_CODES) {
            RuleMode mode = modes.getMode(code, model, command.device());
            if (mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !code.isOpeningRule())) {
                obligations.add(
                        new Obligation(code, code.getRule().defineEndangerment(movement, RuleScope.of(model)), null));
            }
        }
        obligations.removeIf(obligation -> obligation.formula().isConstant(false));
        return obligations;
    }

    boolean isProven(Facts facts) {
        for (Obligation obligation : obligations) {
            if (!obligation.isProven(facts)) {
                return false;
            }
        }
        return true;
    }
}
