package io.interlock.core.topology.search;

import io.interlock.core.topology.Features;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The certain components that a search skips.
 *
 * @param features skips those that have one of these features
 * @param nodes skips those that active points connect to one of these nodes
 * @param blockedNodes skips those that contain one of these nodes
 */
public record Avoidance(int features, IntList nodes, IntList blockedNodes) {
    public static final Avoidance NONE = ofFeatures(Features.NONE);

    public static Avoidance ofFeatures(int features) {
        return new Avoidance(features, IntList.of(), IntList.of());
    }

    public static Avoidance ofNode(int node) {
        return new Avoidance(Features.NONE, IntList.of(node), IntList.of());
    }
}
