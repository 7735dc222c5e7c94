/** The reports from stations and the commands sent to them. */
package io.interlock.core.api.telemetry;
