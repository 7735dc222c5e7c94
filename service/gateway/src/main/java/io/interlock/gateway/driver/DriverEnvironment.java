package io.interlock.gateway.driver;

import io.interlock.transport.Network;
import java.time.InstantSource;
import java.util.random.RandomGenerator;

/**
 * What the drivers that dial their stations run on.
 *
 * @param random the source of epochs, shared by all event loops
 * @param wallClock used only for time tags and clock synchronization
 */
public record DriverEnvironment(
        Network tlsNetwork,
        Network plainNetwork,
        long interrogationIntervalNs,
        RandomGenerator random,
        InstantSource wallClock) {}
