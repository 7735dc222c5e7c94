package io.interlock.protocol.http;

/** A replica and the {@code host:port} at which it accepts connections from its peers. */
public record MemberAddress(String replicaId, String address) {}
