/** Connectivity searches on the topology before and after a command. */
package io.interlock.core.topology.search;
