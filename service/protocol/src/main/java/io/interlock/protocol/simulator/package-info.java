/** The bodies of the simulator's control API. */
package io.interlock.protocol.simulator;
