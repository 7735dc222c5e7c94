package io.interlock.simulator.link;

import io.interlock.simulator.recording.FieldEvent;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What the grid or a station host needs from its process, on real threads or in deterministic simulation.
 *
 * @param network has the simulator's identity
 * @param gridAddress the {@code host:port} at which the grid listens
 */
public record SimulatorEnvironment(
        EventLoop loop,
        Network network,
        String gridAddress,
        RandomGenerator random,
        Consumer<FieldEvent> eventListener) {
    /** The identity of every simulator process on the link to the grid process. */
    public static final Identity IDENTITY = new Identity(Identity.Role.SIMULATOR, "simulator");
}
