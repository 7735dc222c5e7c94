/** Active power, from the drivers to the leader. It is independent of the streams of positions and voltages. */
package io.interlock.gateway.power;
