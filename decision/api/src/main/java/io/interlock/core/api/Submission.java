package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A request with the name of its authenticated user. */
public record Submission(
        String user,

        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
        Request request) {}
