/** Microbenchmarks and design alternatives. */
package io.interlock.benchmarks;
