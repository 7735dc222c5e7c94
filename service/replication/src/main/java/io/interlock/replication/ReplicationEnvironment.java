package io.interlock.replication;

import io.interlock.replication.storage.Storage;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The threads and devices of one replica, real or simulated.
 *
 * @param consensusLoop runs consensus and its connections; share it with nothing slow, because it sends the heartbeats
 * @param applicationLoop runs the calls of {@link LogListener}, in order
 * @param applicationCpuTimeNs the CPU time of that loop, read on {@code consensusLoop}; constant if its tasks take no time
 * @param logExecutor writes and syncs the log, one blocking task at a time; give it a thread of its own
 * @param backgroundExecutor reads and writes snapshots
 * @param random used on {@code consensusLoop} only; it must not repeat its values after a restart
 */
public record ReplicationEnvironment(
        EventLoop consensusLoop,
        Executor applicationLoop,
        LongSupplier applicationCpuTimeNs,
        Executor logExecutor,
        Executor backgroundExecutor,
        Network network,
        Storage storage,
        RandomGenerator random) {}
