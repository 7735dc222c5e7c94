/** Conditions on uncertain positions, and the search for an assignment that satisfies one. */
package io.interlock.core.rules.condition;
