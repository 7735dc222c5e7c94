/** The leader's side of the state machine, and the followers' verification of it. */
package io.interlock.core.decider;
