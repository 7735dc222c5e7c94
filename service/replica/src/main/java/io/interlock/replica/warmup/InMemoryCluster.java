package io.interlock.replica.warmup;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replica.node.Replica;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.Storage;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.MDC;

/** Three replicas with their replicated logs and a gateway, all on one event loop, without a socket or a disk. */
public final class InMemoryCluster implements AutoCloseable {
    private static final String NAME = "warm-up";

    private static final long INCARNATION = 1;
    private static final Map<String, String> PEER_ADDRESSES =
            new TreeMap<>(Map.of("w1", "w1:1", "w2", "w2:1", "w3", "w3:1"));

    private final NettyEventLoop loop = new NettyEventLoop(NAME);
    private final Map<String, Function<EventLoop, ConnectionHandler>> listeners = new ConcurrentHashMap<>();
    private final List<InMemoryNetwork.Pipe> replicaPipes = new ArrayList<>();
    private final LoopbackGateway gateway;
    private final byte[] initialSnapshot;
    private final List<ReplicaService> services;

    /** Starts the cluster. Its only user is an operator with {@code token}. */
    public InMemoryCluster(ModelDefinition model, String token) {
        // The logging configuration drops the messages of this phase.
        loop.execute(() -> MDC.put("phase", NAME));
        gateway = new LoopbackGateway(model);
        EntryContent.Account account = new EntryContent.Account(
                new User(NAME, List.of(Role.OPERATOR), true, List.of(), false), List.of(Tokens.hashToken(token)));
        initialSnapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(
                        INCARNATION, ModelCodec.encodeModel(model), RuleModes.DEFAULTS, List.of(account)),
                0);
        services = PEER_ADDRESSES.keySet().stream().map(this::startReplica).toList();
    }

    public List<ReplicaService> getServices() {
        return services;
    }

    /** Makes the other replicas lose {@code replicaId} for a moment. If it leads, they elect a successor. */
    public void disconnectReplica(String replicaId) {
        loop.execute(createNetwork(new Identity(Identity.Role.REPLICA, replicaId))::disconnectPeers);
    }

    @Override
    public void close() {
        loop.close();
    }

    private InMemoryNetwork createNetwork(Identity identity) {
        return new InMemoryNetwork(identity, listeners, replicaPipes);
    }

    private ReplicaService startReplica(String id) {
        Identity identity = new Identity(Identity.Role.REPLICA, id);
        Network network = createNetwork(identity);
        ReplicaSettings settings = ReplicaSettings.of(id, id + ":2");
        MeterRegistry registry = new SimpleMeterRegistry();
        Replica replica = Replica.start(
                settings,
                new ReplicaEnvironment(
                        loop,
                        loop,
                        loop,
                        Runnable::run,
                        loop,
                        loop,
                        loop,
                        List.of(loop),
                        network,
                        createLog(id, network),
                        new Archive(new MemoryStore()),
                        new History(new MemoryStore(), Duration.ZERO, Long.MAX_VALUE),
                        new ModelCache(ModelCodec::decodeModel),
                        InstantSource.system(),
                        new SplittableRandom(1),
                        registry,
                        new RequestTracer(registry, loop::getMonotonicTimeNs),
                        (message, cause) -> {
                            throw new IllegalStateException(message, cause);
                        }));
        createNetwork(new Identity(Identity.Role.GATEWAY, "loopback"))
                .connect(
                        loop,
                        settings.gatewayAddress(),
                        identity,
                        Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                        gateway.createReplicaConnection());
        return replica.getService();
    }

    private ReplicatedLog createLog(String id, Network network) {
        Storage storage = new DiscardingStorage();
        ReplicatedLogs.bootstrap(storage, id, INCARNATION, PEER_ADDRESSES, initialSnapshot);
        return ReplicatedLogs.create(
                ReplicationSettings.of(id, Objects.requireNonNull(PEER_ADDRESSES.get(id)), PEER_ADDRESSES),
                new ReplicationEnvironment(
                        loop, loop, () -> 0, loop, loop, network, storage, new SplittableRandom(id.hashCode())));
    }
}
