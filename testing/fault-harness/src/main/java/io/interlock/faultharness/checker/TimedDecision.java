package io.interlock.faultharness.checker;

/**
 * A decision with bounds on the time at which it was made. It follows the first send of its own request and of every
 * request with a lower version, and precedes the first reply to its own request and to any with a higher version.
 */
record TimedDecision(RecordedDecision decision, long earliestNs, long latestNs) {}
