/** The throughput and latency of one gateway. */
package io.interlock.benchmarks.gateway;
