/**
 * The replicated state machine. The leader's {@code Decider} turns inputs into log entries that hold outcomes, and every
 * replica applies them to its {@code InterlockState} without running a rule.
 */
package io.interlock.core.state;
