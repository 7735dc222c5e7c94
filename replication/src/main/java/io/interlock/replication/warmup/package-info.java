/** Runs the election and leader code once at start, so that a failover does not wait for class loading. */
package io.interlock.replication.warmup;
