package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** The logged reply to a request that conflicted with the state. It makes every later copy of the request fail too. */
@SinceLevel(4)
public record RejectedRequest(Rejection rejection) implements Resource {}
