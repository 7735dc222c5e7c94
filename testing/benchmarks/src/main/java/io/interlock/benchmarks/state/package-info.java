/** Timings of the state machine. */
package io.interlock.benchmarks.state;
