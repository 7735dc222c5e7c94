/** The replica's end of the gateway connections: telemetry in, log time and dispatched commands out. */
package io.interlock.replica.field;
