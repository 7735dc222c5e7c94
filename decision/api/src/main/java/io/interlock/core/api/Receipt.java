package io.interlock.core.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A logged request with its reply: what a retry with the same idempotency key is answered from. */
public record Receipt(
        Submission submission,

        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
        Resource reply) {}
