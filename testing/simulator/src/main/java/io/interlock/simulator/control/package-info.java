/** The HTTP control API of the simulator. */
package io.interlock.simulator.control;
