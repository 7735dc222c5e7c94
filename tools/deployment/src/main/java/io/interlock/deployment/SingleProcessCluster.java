package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.core.kernel.rules.RuleModes;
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
import java.util.Set;
import java.util.stream.Collectors;

/** A cluster without stations in this JVM, with real sockets, TLS and files, to train an {@link AotCache}. */
public final class SingleProcessCluster implements AutoCloseable {

    /** The process runs at the lowest priority. */
    private static final int LEADER_TIMEOUT_MS = 200;

    private final PortAllocator ports = new PortAllocator();
    private final Map<String, ReplicaProcess> replicas = new LinkedHashMap<>();
    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final List<GatewayProcess> gateways;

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
        clusterFile = new SimulatedField(directory, deployment, model).createClusterFile(id -> 0);

        deployment.replicas().forEach(this::startReplica);
        gateways = deployment.gateways().stream()
                .map(host ->
                        GatewayProcess.start(Json.read(directory.getGatewayFile(host), GatewayConfiguration.class)))
                .toList();

        Set<String> absentStations =
                model.stations().stream().map(ModelDefinition.Station::id).collect(Collectors.toSet());
        replicas.keySet().forEach(id -> ReplicaReadiness.waitUntilReady(clusterFile, id, absentStations, () -> {}));
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    public void stopReplica(String replicaId) {
        Objects.requireNonNull(replicas.remove(replicaId)).close();
    }

    private void startReplica(Host host) {
        replicas.put(
                host.id(), ReplicaProcess.start(Json.read(directory.getReplicaFile(host), ReplicaConfiguration.class)));
    }

    @Override
    public void close() {

        gateways.forEach(GatewayProcess::close);
        replicas.values().forEach(ReplicaProcess::close);
        ports.close();
    }
}
