/** Formulas over reachability, and the checker of proofs that no world satisfies one. It knows no rule. */
package io.interlock.core.kernel.logic;
