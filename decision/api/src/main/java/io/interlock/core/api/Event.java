package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The new value of a resource that the log entry with {@code networkVersion} created or changed. */
public record Event(
        long networkVersion,
        long wallTimeMs,

        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
        Resource resource) {}
