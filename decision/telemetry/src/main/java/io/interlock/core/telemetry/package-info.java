/** Selects the part of each gateway's batch that is new and valid, on the leader. */
package io.interlock.core.telemetry;
