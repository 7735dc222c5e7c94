/** Latency of command checks on generated grids. */
package io.interlock.benchmarks.check;
