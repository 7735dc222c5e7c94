/** Replicated log: consensus, durable storage and recovery. */
package io.interlock.replication;
