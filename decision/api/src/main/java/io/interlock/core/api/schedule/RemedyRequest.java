package io.interlock.core.api.schedule;

import io.interlock.core.model.Action;

/** A refused command for which a remedy is requested. */
public record RemedyRequest(String device, Action action, boolean synchronize) {}
