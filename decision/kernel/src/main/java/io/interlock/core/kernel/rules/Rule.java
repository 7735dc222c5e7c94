package io.interlock.core.kernel.rules;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;

/** An interlocking rule. The kernel permits a movement only with a proof that no world satisfies its formula. */
public interface Rule {
    /** Returns the condition under which {@code movement} violates this rule. */
    Formula defineViolation(SwitchMovement movement, RuleScope scope);

    /** Returns the condition that no later command may bring about for a permit of {@code movement}. */
    default Formula defineEndangerment(SwitchMovement movement, RuleScope scope) {
        return defineViolation(movement, scope);
    }

    /** Returns the violation that an override needs to hold for every value of the unknown readings. */
    default Formula defineKnownViolation(SwitchMovement movement, RuleScope scope) {
        return defineViolation(movement, scope);
    }

    /** Returns false if the rule is a statement about several worlds. */
    default boolean isDefinedOnOneWorld() {
        return true;
    }

    /** Returns whether a violation concerns particular loads, so that an override covers only those. */
    default boolean namesLoads() {
        return false;
    }

    /** Returns whether a violation concerns particular disconnectors, so that an override covers only those. */
    default boolean namesDisconnectors() {
        return false;
    }
}
