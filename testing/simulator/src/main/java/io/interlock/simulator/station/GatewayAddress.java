package io.interlock.simulator.station;

/** A gateway, and the {@code host:port} at which it accepts stations. */
public record GatewayAddress(String id, String address) {}
