/** The primary equipment of all stations: positions, drives, measurements and disturbances. */
package io.interlock.simulator.grid;
