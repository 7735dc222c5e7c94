package io.interlock.server.http;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.events.EventHub;
import io.interlock.server.http.routes.RouteTable;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.RequestDispatcher;
import io.interlock.transport.Addresses;
import io.interlock.transport.DescriptorBudget;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Serves the API and the console of one replica over HTTP/1.1 and HTTP/2. */
public final class ApiServer implements AutoCloseable {
    private static final int MAX_STREAMS_PER_CONNECTION = 4096;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_PEM_BYTES = 1 << 20;
    private static final int CONNECTION_WINDOW_BYTES = 4 << 20;
    private static final int IDLE_TIMEOUT_SECONDS = 300;
    private static final int MAX_EVENT_LOOP_COUNT = 8;
    private static final int WORKER_COUNT = 6;
    private static final int WORKER_QUEUE_CAPACITY = 2048;
    private static final long SHUTDOWN_TIMEOUT_MS = 500;

    private final Vertx vertx;
    private final List<HttpServer> listeners = new CopyOnWriteArrayList<>();
    private final ExecutorService workers = createWorkers();
    private final EventHub eventHub;
    private final IndexPreparer indexPreparer;

    private final int eventLoopCount =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOP_COUNT);

    private ApiServer(ReplicaService service) {
        vertx = createVertx(eventLoopCount);
        eventHub = EventHub.start(service);
        indexPreparer = IndexPreparer.start(service);
    }

    /** Starts listening. Throws {@link InvalidInputException} for unusable settings. */
    public static ApiServer start(HttpSettings settings, ReplicaService service, PrometheusMeterRegistry registry) {
        HttpServerOptions options = createOptions(settings);
        ApiServer server = new ApiServer(service);
        try {
            RequestDispatcher dispatcher = new RequestDispatcher(
                    RouteTable.createRoutes(service, server.workers, server.eventHub, registry, settings.peerUrls()),
                    new Authenticator(service, settings.oidc(), server.workers, server.vertx)::authenticateToken,
                    () -> service.getStatus().role().name(),
                    service::getCommittedLogTime,
                    registry);

            server.startListening(options, dispatcher);
            return server;
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Returns the bound port. */
    public int getPort() {
        return listeners.getFirst().actualPort();
    }

    public static Vertx createVertx(int eventLoopCount) {
        return Vertx.builder()
                .withTransport(ConnectionLimiter.createTransport(DescriptorBudget.HTTP_CONNECTIONS.getLimit()))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(eventLoopCount)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
    }

    /** Stops accepting requests, and gives those in progress a short time to finish. */
    @Override
    public void close() {
        eventHub.close();
        indexPreparer.close();
        Future.join(listeners.stream()
                        .map(listener -> listener.shutdown(SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS))
                        .toList())
                .otherwiseEmpty()
                .await();
        vertx.close().await();
        workers.shutdownNow();
    }

    private void startListening(HttpServerOptions options, RequestDispatcher dispatcher) {
        Supplier<Deployable> listener = () -> context -> vertx.createHttpServer(options)
                .invalidRequestHandler(RequestDispatcher::rejectInvalidRequest)
                .requestHandler(dispatcher)
                .listen()
                .onSuccess(listeners::add);
        try {
            vertx.deployVerticle(listener, new DeploymentOptions().setInstances(eventLoopCount))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            throw createListenError(options, e);
        }
    }

    static InvalidInputException createListenError(HttpServerOptions options, CompletionException cause) {
        return new InvalidInputException(
                "cannot serve HTTP on %s:%d: %s".formatted(options.getHost(), options.getPort(), cause.getMessage()),
                cause);
    }

    static HttpServerOptions createOptions(HttpSettings settings) {
        InetSocketAddress address = Addresses.parse(settings.address());
        HttpServerOptions options = new HttpServerOptions()
                .setHost(address.getHostString())
                .setPort(address.getPort())
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
                .setHandle100ContinueAutomatically(true)
                .setMaxInitialLineLength(MAX_HEADER_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                .setInitialSettings(new Http2Settings()
                        .setMaxConcurrentStreams(MAX_STREAMS_PER_CONNECTION)
                        .setMaxHeaderListSize(2L * MAX_HEADER_BYTES));
        if (settings.certificate() != null && settings.privateKey() != null) {
            if (OpenSSLEngineOptions.isAvailable()) {
                // BoringSSL, as on the cluster links.
                options.setSslEngineOptions(new OpenSSLEngineOptions());
            }
            return options.setSsl(true)
                    .setUseAlpn(true)
                    // These are also the versions that Vert.x accepts. By default, nginx and HAProxy send HTTP/1.0.
                    .setAlpnVersions(List.of(HttpVersion.HTTP_2, HttpVersion.HTTP_1_1, HttpVersion.HTTP_1_0))
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertValue(readPem(settings.certificate()))
                            .setKeyValue(readPem(settings.privateKey())));
        }
        if (!Addresses.isLoopback(address.getHostString())) {
            throw new InvalidInputException(
                    "http.address \"%s\" is not a loopback address, so it requires http.certificate and http.privateKey"
                            .formatted(settings.address()));
        }
        return options;
    }

    private static Buffer readPem(Path file) {
        return Buffer.buffer(FileAccess.readBytes(file, MAX_PEM_BYTES));
    }

    private static ExecutorService createWorkers() {
        return new ThreadPoolExecutor(
                WORKER_COUNT,
                WORKER_COUNT,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(WORKER_QUEUE_CAPACITY),
                Thread.ofPlatform().name("http-worker-", 0).daemon().factory(),
                (task, executor) -> {
                    throw new ProblemException(429, "This replica has " + WORKER_QUEUE_CAPACITY + " reads waiting");
                });
    }
}
