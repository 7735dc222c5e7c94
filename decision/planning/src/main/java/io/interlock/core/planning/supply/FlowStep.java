package io.interlock.core.planning.supply;

import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The power points of rated branches at which one step changes the flow, with their loadings before and after it. A loading is
 * a share of the rating, and has the sign of the flow.
 *
 * @param loopBranches for a close between energized nodes, the branches that carry a part of its transfer or end in its station
 */
record FlowStep(IntList points, DoubleList before, DoubleList after, IntList loopBranches) {}
