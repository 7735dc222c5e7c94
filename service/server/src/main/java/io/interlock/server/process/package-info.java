/** The replica process: its configuration file, its data directory, and the wiring of real threads and devices. */
package io.interlock.server.process;
