package io.interlock.core.api;

/** The public description of a bearer token. */
public record Token(String id, String user, String label, boolean revoked) implements Resource {}
