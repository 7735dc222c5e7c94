/** Connections and messages between replicas. */
package io.interlock.replication.peer;
