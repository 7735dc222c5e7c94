/** Sequencer: orders requests and telemetry, decides, and applies the replicated log. */
package io.interlock.replica;
