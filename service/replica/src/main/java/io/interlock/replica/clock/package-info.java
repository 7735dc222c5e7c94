/** Log time: the leader's monotonic clock, and its continuation across a change of leader. */
package io.interlock.replica.clock;
