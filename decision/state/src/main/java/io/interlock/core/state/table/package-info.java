/**
 * The parts of the replicated state, each with its indices and timers. They hold immutable values, so that a copy is
 * shallow, and they change only inside a {@code Transaction}.
 */
package io.interlock.core.state.table;
