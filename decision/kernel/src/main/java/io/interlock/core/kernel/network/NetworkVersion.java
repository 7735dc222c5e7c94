package io.interlock.core.kernel.network;

import io.interlock.core.model.GridModel;

/** The values of a {@link NetworkState} at one moment. Immutable; a thread reads it by moving its own state to it. */
public final class NetworkVersion {
    final GridModel model;
    final FeatureIndex featureIndex;
    final NetworkPages pages;

    /** Nothing else may refer to {@code pages}. */
    NetworkVersion(GridModel model, FeatureIndex featureIndex, NetworkPages pages) {
        this.model = model;
        this.featureIndex = featureIndex;
        this.pages = pages;
    }
}
