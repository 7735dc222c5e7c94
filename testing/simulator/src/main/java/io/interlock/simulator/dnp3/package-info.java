/** The station side of DNP3. */
package io.interlock.simulator.dnp3;
