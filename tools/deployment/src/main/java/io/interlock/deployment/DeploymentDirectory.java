package io.interlock.deployment;

import io.interlock.deployment.Deployment.Host;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import java.nio.file.Path;
import java.util.List;

/** The layout that {@code init} and {@code up} write. Each process has a self-contained subdirectory named by its id. */
public record DeploymentDirectory(Path root) {
    public Path getDeploymentFile() {
        return root.resolve("deployment.json");
    }

    public Path getTokenFile() {
        return root.resolve("tokens.json");
    }

    public Path getAuthorityDirectory() {
        return root.resolve("authority");
    }

    /** Returns the directory with the stations' certificates and, if there is one, the simulator's files. */
    public Path getFieldDirectory() {
        return root.resolve("field");
    }

    public Path getModelFile() {
        return getFieldDirectory().resolve("model.json");
    }

    public Path getReplicaFile(Host replica) {
        return root.resolve(replica.id()).resolve("replica.json");
    }

    public Path getGatewayFile(Host gateway) {
        return root.resolve(gateway.id()).resolve("gateway.json");
    }

    public Deployment readDeployment() {
        return Json.read(getDeploymentFile(), Deployment.class);
    }

    public List<ReplicaConfiguration> readReplicaConfigurations(Deployment deployment) {
        return deployment.replicas().stream()
                .map(replica -> Json.read(getReplicaFile(replica), ReplicaConfiguration.class))
                .toList();
    }
}
