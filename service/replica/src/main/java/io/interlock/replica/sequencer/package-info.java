/** The leader's side of a replica: it orders requests and telemetry, and decides them on a speculative state. */
package io.interlock.replica.sequencer;
