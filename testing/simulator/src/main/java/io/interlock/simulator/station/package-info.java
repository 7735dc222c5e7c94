/** Simulated substations: point images, links to gateways, and link faults. */
package io.interlock.simulator.station;
