package io.interlock.replica;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.core.state.ModelCache;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.replication.ReplicatedLog;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * The threads and devices of one replica, real or simulated.
 *
 * @param stateLoop orders and decides; it must be the application loop of {@code log}
 * @param gatewayLoop owns the sockets of the gateways
 * @param committedExecutor applies or archives committed entries, and runs the short queries of their state
 * @param encoderExecutor encodes the leader's entries and responses; it must run its tasks in order, one at a time
 * @param backgroundExecutor archives, encodes snapshots and updates indexes
 * @param modelExecutor compiles a proposed model and prepares its activation
 * @param queryExecutor runs the users' heavy queries
 * @param workerThreads check commands on the leader, and verify decisions on a follower; each must run its tasks in order, one at a time
 *
 * @param wallClock labels decisions; no rule reads it
 * @param random used at start only; it must not repeat its values after a restart
 * @param fatalErrorHandler ends the process
 */
public record ReplicaEnvironment(
        EventLoop stateLoop,
        EventLoop gatewayLoop,
        Executor committedExecutor,
        Executor encoderExecutor,
        Executor backgroundExecutor,
        Executor modelExecutor,
        Executor queryExecutor,
        List<Executor> workerThreads,

        Network network,
        ReplicatedLog log,
        Archive archive,
        History history,
        ModelCache models,
        InstantSource wallClock,
        RandomGenerator random,
        MeterRegistry meterRegistry,
        RequestTracer tracer,
        BiConsumer<String, Throwable> fatalErrorHandler) {}
