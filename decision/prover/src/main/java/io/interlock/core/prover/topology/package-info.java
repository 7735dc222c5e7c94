/** The readings of all points, and the coloring derived from them. */
package io.interlock.core.prover.topology;
