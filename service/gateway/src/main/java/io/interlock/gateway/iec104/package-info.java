/** The driver for IEC 60870-5-104. */
package io.interlock.gateway.iec104;
