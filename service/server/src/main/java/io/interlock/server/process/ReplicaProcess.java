package io.interlock.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.ReplicaStores;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.InvalidInputException;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.commit.PreloadedState;
import io.interlock.replica.monitoring.StateLoopWatchdog;
import io.interlock.replica.monitoring.StoreWatchdog;
import io.interlock.replica.node.LogOnlyVoter;
import io.interlock.replica.node.Replica;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.replication.DivergedLogException;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.ReplicationStatus;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.server.http.ApiServer;
import io.interlock.server.http.VoterServer;
import io.interlock.server.profile.CollectorPauses;
import io.interlock.server.warmup.ProcessWarmUp;
import io.interlock.transport.CertificateMonitor;
import io.interlock.transport.DescriptorBudget;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.TlsFiles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a replica and its HTTP API on real threads, sockets and disks. */
public final class ReplicaProcess implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaProcess.class);
    private static final long SHUTDOWN_STEP_TIMEOUT_SECONDS = 2;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    /** Archiving, a snapshot, two model compilations, a catalog comparison, the alarm scan and shadow observations can run at once. */
    private static final int BACKGROUND_THREAD_COUNT = 7;

    /** Each worker adds an evaluation context, whose permit index must follow every change. */
    private static final int MAX_WORKER_COUNT = 8;

    /** One worker is reserved for short checks. */
    private static final int MIN_WORKER_COUNT = 2;

    private static final Executor START_UP_EXECUTOR =
            task -> Thread.ofPlatform().name("start-up").daemon().start(task);

    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();
    private final CompletableFuture<String> fatalError = new CompletableFuture<>();
    private final StoreWatchdog storeWatchdog = new StoreWatchdog(this::reportFatalError);

    /** Exists once the log is known to have diverged. Raft could take such a log for a prefix of the leader's. */
    private final Path divergenceMarker;

    private ReplicaProcess(Path dataDirectory) {
        divergenceMarker = dataDirectory.resolve("DIVERGED");
    }

    /** Returns once the HTTP and gateway ports are bound. The replica becomes ready later. */
    public static ReplicaProcess start(ReplicaConfiguration configuration) {
        ReplicaProcess process = new ReplicaProcess(configuration.dataDirectory());
        try {
            process.startServices(configuration);
            return process;
        } catch (RuntimeException e) {
            process.close();
            throw e;
        }
    }

    /** Blocks until the replica has stopped because of an error, and returns its description. */
    public String awaitFatalError() {
        return fatalError.join();
    }

    /** Transfers the leadership, if this replica has it, and then releases the resources in reverse order. */
    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            closeResource(resources.removeLast(), CLOSE_TIMEOUT);
        }
    }

    /** Abandons {@code resource} after {@code timeout}: closing a store waits for its writes, which a hung disk never ends. */
    static void closeResource(AutoCloseable resource, Duration timeout) {
        Thread thread = Thread.ofPlatform().name("shutdown-step").daemon().start(() -> {
            try {
                resource.close();
            } catch (Exception e) {
                LOGGER.warn("A shutdown step failed: {}", e.toString());
            }
        });
        try {
            if (!thread.join(timeout)) {
                LOGGER.warn("Closing {} timed out after {} ms", resource, timeout.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void startServices(ReplicaConfiguration configuration) {
        configuration.checkListenAddresses();
        RocksDbStore.limitOpenFiles(DescriptorBudget.STORE_FILES.getLimit());
        ClusterIdFile.verifyOrCreate(configuration);
        if (Files.exists(divergenceMarker)) {
            throw new InvalidInputException("the log has diverged from that of the cluster; see " + divergenceMarker);
        }
        TlsFiles tlsFiles =
                TlsFiles.locate(configuration.tlsDirectory(), new Identity(Identity.Role.REPLICA, configuration.id()));
        CompletableFuture<NettyNetwork> network =
                CompletableFuture.supplyAsync(() -> NettyNetwork.createWithTls(tlsFiles), START_UP_EXECUTOR);
        if (configuration.runsLogOnly()) {
            startLogOnlyVoter(configuration, awaitResult(network));
        } else {
            startReplica(configuration, network);
        }
        LOGGER.info(
                "Replica {} started with its {} at {}",
                configuration.id(),
                configuration.runsLogOnly() ? "health checks" : "HTTP API",
                configuration.http().address());
    }

    private void startLogOnlyVoter(ReplicaConfiguration configuration, NettyNetwork network) {
        ReplicationSettings settings = consumeReplicationSettings(configuration);
        Executor logExecutor = createExecutor("log-writer", 1);
        Executor snapshotExecutor = createExecutor("log-snapshot", 2);
        EventLoop consensusLoop = addResource(new NettyEventLoop("consensus"));
        NettyEventLoop loop = addResource(new NettyEventLoop("voter"));
        ReplicatedLog log = ReplicatedLogs.create(
                settings,
                new ReplicationEnvironment(
                        consensusLoop,
                        loop,
                        loop::getCpuTimeNs,
                        logExecutor,
                        snapshotExecutor,
                        network,
                        configuration.createLogStorage(),
                        new SecureRandom()));
        File directory = configuration.dataDirectory().toFile();
        LogOnlyVoter.start(
                log,
                loop,
                new SecureRandom().nextLong(),
                () -> new LogOnlyVoter.DiskSpace(directory.getUsableSpace(), directory.getTotalSpace()),
                this::reportFatalError);
        addAsynchronousShutdown(log::stop);
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        monitorHost(configuration, network, loop, registry);
        addResource(VoterServer.start(configuration.http(), log::getStatus, registry));
    }

    private CertificateMonitor monitorHost(
            ReplicaConfiguration configuration, NettyNetwork network, EventLoop loop, MeterRegistry registry) {
        new JvmMemoryMetrics().bindTo(registry);
        new DiskSpaceMetrics(configuration.dataDirectory().toFile()).bindTo(registry);
        CertificateMonitor certificates = network.monitorCertificates();
        Optional.ofNullable(configuration.http().certificate()).ifPresent(certificates::addChain);
        resources.add(certificates.startChecks(loop)::cancel);
        Gauge.builder(CertificateMonitor.METRIC_NAME, certificates::getFirstExpirySeconds)
                .description(CertificateMonitor.METRIC_DESCRIPTION)
                .register(registry);
        return certificates;
    }

    private static ReplicationSettings consumeReplicationSettings(ReplicaConfiguration configuration) {
        ReplicationSettings settings = configuration.createReplicationSettings();
        return HostReplacementFile.consume(configuration) ? settings.withHostReplacement() : settings;
    }

    private void startReplica(ReplicaConfiguration configuration, CompletableFuture<NettyNetwork> network) {
        ReplicaSettings settings = configuration.createReplicaSettings();
        // In a cold JVM the model, TLS and the stores each take several 100 ms to load.
        // The model is compiled while the archive is verified, which may replace it.
        CompletableFuture<Archive> archive = new CompletableFuture<>();
        ModelCache models =
                new ModelCache(model -> archive.join().getModelStore().loadModel(model));
        PreloadedState preloaded = new PreloadedState();
        preloaded.startLoading(
                () -> ReplicatedLogs.peekSnapshot(configuration.createLogStorage()), models, START_UP_EXECUTOR);
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        ReplicaStores.OpenedArchive opened =
                ReplicaStores.openArchive(configuration.dataDirectory(), storeWatchdog, archive::obtrudeValue);
        ReplicaEnvironment environment =
                createEnvironment(configuration, addResource(opened.archive()), models, network, registry);
        Replica replica = Replica.start(settings, environment, preloaded);
        addAsynchronousShutdown(replica::stop);
        replica.setWarmingUp(true);
        replica.setWarningSource(
                monitorHost(configuration, network.join(), environment.gatewayLoop(), registry)::getWarning);
        replica.trackArchiveVerification(opened.verification());
        addResource(ApiServer.start(configuration.http(), replica.getService(), registry));
        resources.add(ProcessWarmUp.startAfterRecovery(replica, models)::interrupt);
        addAsynchronousShutdown(() -> CompletableFuture.completedFuture(environment.log())
                .thenComposeAsync(ReplicatedLog::transferLeadership, environment.stateLoop()));
    }

    private static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private ReplicaEnvironment createEnvironment(
            ReplicaConfiguration configuration,
            Archive archive,
            ModelCache models,
            CompletableFuture<NettyNetwork> pendingNetwork,
            MeterRegistry registry) {
        ReplicationSettings replicationSettings = consumeReplicationSettings(configuration);

        History history = addResource(ReplicaStores.openHistory(
                configuration.dataDirectory(),
                configuration.getHistoryRetention(),
                configuration.computeHistoryMaxBytes(),
                storeWatchdog));
        Network network = awaitResult(pendingNetwork);
        Executor logExecutor = createExecutor("log-writer", 1);
        Executor snapshotExecutor = createExecutor("log-snapshot", 2);
        Executor encoderExecutor = createExecutor("log-encoder", 1);
        Executor backgroundExecutor = createExecutor("background", BACKGROUND_THREAD_COUNT);
        Executor modelExecutor = createExecutor("model", 1);
        Executor queryExecutor = createExecutor("query", QueryClass.countWorkers());
        int coreCount = Runtime.getRuntime().availableProcessors();
        List<Executor> workerThreads =
                createThreads("worker", Math.clamp(coreCount * 3 / 4, MIN_WORKER_COUNT, MAX_WORKER_COUNT));

        Executor committedExecutor = createExecutor("committed", 1);
        EventLoop gatewayLoop = addResource(new NettyEventLoop("gateway-io"));
        EventLoop consensusLoop = addResource(new NettyEventLoop("consensus"));
        NettyEventLoop stateLoop = addResource(new NettyEventLoop("state"));
        RequestTracer tracer = new RequestTracer(registry, System::nanoTime);
        addResource(CollectorPauses.startRecording(tracer));
        ReplicatedLog log = ReplicatedLogs.create(
                replicationSettings,
                new ReplicationEnvironment(
                        consensusLoop,
                        tracer.timeHandOffs(stateLoop),
                        stateLoop::getCpuTimeNs,
                        tracer.timeTasks(SpanKind.LOG_WRITE, logExecutor),
                        snapshotExecutor,
                        network,
                        configuration.createLogStorage(),
                        new SecureRandom()));
        storeWatchdog.startChecks(consensusLoop, replicationSettings.leaderTimeoutMs());
        StateLoopWatchdog.start(
                consensusLoop,
                stateLoop,
                () -> log.getStatus().role() == ReplicationStatus.Role.LEADER,
                () -> reportFatalError(
                        "the state thread is stuck",
                        new TimeoutException("it ran no task for " + StateLoopWatchdog.MAX_STALL_SECONDS + " s")));
        return new ReplicaEnvironment(
                stateLoop,
                gatewayLoop,
                committedExecutor,
                encoderExecutor,
                backgroundExecutor,
                modelExecutor,
                queryExecutor,
                workerThreads,
                network,
                log,
                archive,
                history,
                models,
                InstantSource.system(),
                new SecureRandom(),
                registry,
                tracer,
                this::reportFatalError);
    }

    private void reportFatalError(String message, Throwable cause) {
        LOGGER.error("The replica has stopped: {}", message, cause);
        if (cause instanceof DivergedLogException) {
            try {
                Files.writeString(divergenceMarker, message, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            } catch (IOException e) {
                LOGGER.error("Cannot write {}", divergenceMarker, e);
            }
        }
        fatalError.complete(message);
    }

    private List<Executor> createThreads(String threadName, int threadCount) {
        return Stream.generate(() -> createExecutor(threadName, 1))
                .limit(threadCount)
                .toList();
    }

    /** The queue has no limit of its own, because each user of an executor bounds its pending tasks. */
    private Executor createExecutor(String threadName, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(threadName + "-", 1).factory());
        // A thread that a task's submitter starts would inherit that thread's scheduling priority.
        executor.prestartAllCoreThreads();
        resources.add(() -> {
            executor.shutdown();
            executor.awaitTermination(SHUTDOWN_STEP_TIMEOUT_SECONDS, SECONDS);
        });
        return executor;
    }

    private void addAsynchronousShutdown(Supplier<CompletableFuture<Void>> step) {
        resources.add(() -> step.get().get(SHUTDOWN_STEP_TIMEOUT_SECONDS, SECONDS));
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }
}
