/** The outstation role, which the SCADA proxy and the simulator share. It has no clock or socket. */
package io.interlock.dnp3.outstation;
