package io.interlock.core.api.schedule;

import io.interlock.core.api.SourceMark;
import org.jspecify.annotations.Nullable;

/**
 * A source of the model.
 *
 * @param mark null unless an operator has marked the source as unavailable
 */
public record SourceStatus(
        String id,
        String name,
        String station,
        boolean gridFollowing,
        @Nullable Double maxPowerMw,
        @Nullable SourceMark mark) {}
