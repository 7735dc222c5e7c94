/** Commit latency and failover time of the replicated log. */
package io.interlock.benchmarks.replication;
