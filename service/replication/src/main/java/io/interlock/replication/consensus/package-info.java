/** Failure detection, elections, log shipping, membership and recovery. Everything runs on the consensus loop. */
package io.interlock.replication.consensus;
