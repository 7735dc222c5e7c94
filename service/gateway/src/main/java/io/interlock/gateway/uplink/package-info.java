/** The connections to the replicas, and the batches that are sent on them. */
package io.interlock.gateway.uplink;
