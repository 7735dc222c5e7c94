/** The driver that dials DNP3 outstations as their master. */
package io.interlock.gateway.dnp3;
