package io.interlock.core.rules;

import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Witness;

/** A violated rule, with the condition of its violation and a world that satisfies the condition. */
record Finding(ReasonCode rule, Condition condition, Witness witness) {}
