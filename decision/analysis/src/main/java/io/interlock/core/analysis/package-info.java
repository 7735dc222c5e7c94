/** Scans of the whole grid for alarms, observations in shadow mode, and reviews of proposals. */
package io.interlock.core.analysis;
