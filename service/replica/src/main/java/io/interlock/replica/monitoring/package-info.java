/** The status and the metrics of a replica. */
package io.interlock.replica.monitoring;
