/** Checks commands on other threads than the one that logs them. See "Concurrent checks" in docs/safety.md. */
package io.interlock.core.decider.concurrent;
