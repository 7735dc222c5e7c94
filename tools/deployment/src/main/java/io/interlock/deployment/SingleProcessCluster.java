package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.GatewayProcess;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import io.interlock.transport.PortAllocator;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A cluster in this JVM, with real sockets, TLS and files, to train an {@link AotCache}. Its simulated field runs in a
 * child process, because a service loads every class of the cache.
 */
public final class SingleProcessCluster implements AutoCloseable {

    private static final int UPDATE_RATE = 5_000;

    /** The process runs at the lowest priority. */
    private static final int LEADER_TIMEOUT_MS = 200;

    private final PortAllocator ports = new PortAllocator();
    private final Map<String, ReplicaProcess> replicas = new LinkedHashMap<>();
    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final List<GatewayProcess> gateways;
    private final List<ChildProcess> simulators;
    private final ClusterFile clusterFile;

    /** Creates the files in {@code root}, and returns once all replicas are ready. */
    public SingleProcessCluster(Path root, ModelDefinition model) {
        directory = new DeploymentDirectory(root.toAbsolutePath());
        deployment = LocalDeployment.createDeployment(
                LocalClusterOptions.of(directory.getModelFile(), root)
                        .withHttps(true)
                        .withLeaderTimeoutMs(LEADER_TIMEOUT_MS),
                ports);

        new ClusterInitializer(directory, deployment, model)
                .initializeCluster(RuleModes.DEFAULTS, new InitialUsers().addSimulationUsers());
        SimulatedField field = new SimulatedField(directory, deployment, model);
        simulators = startSimulators(field, model.stations().size());
        clusterFile = field.createClusterFile(id -> 0);

        deployment.replicas().forEach(this::startReplica);
        gateways = deployment.gateways().stream()
                .map(host -> GatewayProcess.start(GatewayConfiguration.readFile(directory.getGatewayFile(host))))
                .toList();

        replicas.keySet().forEach(this::waitUntilReady);
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    /** Returns once the replica has replayed its log and is ready again. */
    public void restartReplica(String replicaId) {
        Objects.requireNonNull(replicas.remove(replicaId)).close();
        deployment.replicas().stream()
                .filter(host -> host.id().equals(replicaId))
                .forEach(this::startReplica);
        waitUntilReady(replicaId);
    }

    private void waitUntilReady(String replicaId) {
        ReplicaReadiness.waitUntilReady(clusterFile, replicaId, station -> true, List.of(), () -> {});
    }

    /** Half of the stations use IEC 104. */
    private List<ChildProcess> startSimulators(SimulatedField field, int stationCount) {
        var settings = new SimulatedField.Settings(
                UPDATE_RATE,
                stationCount,
                /* isManual= */ false,
                ports.allocatePortList(stationCount / 2),
                List.of(),
                /* isRecorded= */ false);
        return field.writeConfigurations(settings).values().stream()
                .map(file ->
                        new ChildProcess("simulate", file, Path.of(file + ".log"), LocalCluster.FAST_START_OPTIONS))
                .toList();
    }

    private void startReplica(Host host) {
        replicas.put(
                host.id(), ReplicaProcess.start(Json.read(directory.getReplicaFile(host), ReplicaConfiguration.class)));
    }

    @Override
    public void close() {
        simulators.forEach(ChildProcess::kill);
        gateways.forEach(GatewayProcess::close);
        replicas.values().forEach(ReplicaProcess::close);
        ports.close();
    }
}
