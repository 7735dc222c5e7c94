package io.interlock.faultharness.checker;

/**
 * A decision with bounds on the time from its check to its log entry. That follows the first send of its own request and of every
 * request that was logged before its check, and precedes the first reply to its own request and to any that was logged later.
 */
record TimedDecision(RecordedDecision decision, long earliestNs, long latestNs) {}
