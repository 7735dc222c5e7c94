/** The link between the grid process and the processes that host stations. */
package io.interlock.simulator.link;
