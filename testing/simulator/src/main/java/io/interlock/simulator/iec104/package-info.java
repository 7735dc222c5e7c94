/** The station side of IEC 60870-5-104. */
package io.interlock.simulator.iec104;
