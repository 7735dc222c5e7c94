/** The true electrical state of the grid. It shares no rule or topology code with the checker. */
package io.interlock.generator.physics;
