/** The commands that put a cluster under simulated load. */
package io.interlock.cli.workload;
