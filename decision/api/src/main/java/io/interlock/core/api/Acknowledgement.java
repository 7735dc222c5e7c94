package io.interlock.core.api;

/** The reply to a request without effect. */
public record Acknowledgement(long networkVersion) implements Resource {}
