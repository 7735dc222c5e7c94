package io.interlock.core.topology.search;

import io.interlock.core.topology.Features;
import it.unimi.dsi.fastutil.ints.IntList;

/** Lets a search skip the components that have one of {@code features} or are connected to one of {@code nodes}. */
public record Avoidance(int features, IntList nodes) {
    public static final Avoidance NONE = ofFeatures(Features.NONE);

    public static Avoidance ofFeatures(int features) {
        return new Avoidance(features, IntList.of());
    }
}
