package io.interlock.core.api;

import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/** A command to preview. It has the fields of {@link Request.Command}; {@code dispatch} has no effect. */
public record WhatIfRequest(
        String device,
        Action action,
        boolean synchronize,
        @Nullable String overrideId,
        boolean dispatch) {}
