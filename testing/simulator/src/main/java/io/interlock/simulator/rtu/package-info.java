/** What simulated RTUs have in common whatever their protocol: event queues, caches, slow lines and other behaviors. */
package io.interlock.simulator.rtu;
