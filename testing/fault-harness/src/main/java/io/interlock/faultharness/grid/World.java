package io.interlock.faultharness.grid;

import java.util.Set;
import java.util.function.Function;

/**
 * A value for each point, and the tagged nodes.
 *
 * @param values returns UNKNOWN where the record cannot tell the value
 */
public record World(Function<Grid.Point, Value> values, Set<Integer> portableEarthNodes, Set<Integer> heldNodes) {}
