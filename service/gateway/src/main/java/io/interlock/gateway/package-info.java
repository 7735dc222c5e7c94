/** Gateway: reduces station telemetry to changes and watermarks, and delivers commands. */
package io.interlock.gateway;
