/** The gateway's meters and their HTTP endpoint. */
package io.interlock.gateway.metrics;
