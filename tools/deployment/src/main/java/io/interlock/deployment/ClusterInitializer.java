package io.interlock.deployment;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.server.http.HttpSettings;
import io.interlock.server.process.ClusterBootstrap;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Identity;
import io.interlock.transport.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the certificates, configuration files and initial replica data of a new cluster. */
public final class ClusterInitializer {
    /** While a model this large is compiled, collector pauses can exceed the default leader timeout. */
    private static final int LARGE_MODEL_SWITCH_COUNT = 100_000;

    private static final int LARGE_MODEL_LEADER_TIMEOUT_MS = 100;

    static final Path TLS_DIRECTORY = Path.of("tls");

    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final ModelDefinition model;

    public ClusterInitializer(DeploymentDirectory directory, Deployment deployment, ModelDefinition model) {
        this.directory = directory;
        this.deployment = deployment;
        this.model = model;
    }

    /** Validates the input before it writes anything, and writes {@code deployment.json} last. */
    public void initializeCluster(RuleModes rules, InitialUsers users) {
        if (Files.exists(directory.getDeploymentFile()) || Files.exists(directory.getAuthorityDirectory())) {
            throw new InvalidInputException(
                    directory.root() + " already holds the files of a cluster; use a new directory");
        }
        rules.validateScopes(GridModel.compile(model));
        CertificateIssuer issuer = CertificateIssuer.create(directory.getAuthorityDirectory());
        long clusterId = System.currentTimeMillis();
        deployment.replicas().forEach(replica -> writeReplica(replica, issuer, clusterId));
        deployment.gateways().forEach(gateway -> writeGateway(gateway, issuer));
        writeField(issuer);
        Json.writeSecret(directory.getTokenFile(), users.createTokenFile());
        ClusterBootstrap.initialize(directory.readReplicaConfigurations(deployment), model, rules, users.getAccounts());
        Json.write(directory.getDeploymentFile(), deployment);
    }

    /** Writes the addresses of the deployment to existing configuration files, and keeps their other settings. */
    void updateAddresses() {
        for (Host replica : deployment.replicas()) {
            editConfiguration(
                    directory.getReplicaFile(replica),
                    configuration -> configuration
                            .putNull("peerListenAddress")
                            .putPOJO("peers", mapAddresses(deployment.replicas(), Host::getPeerAddress))
                            .put("gatewayAddress", replica.getLinkAddress())
                            .withObjectProperty("http")
                            .put("address", replica.getHttpAddress())
                            .putPOJO("peerUrls", listReplicaUrls()));
        }
        for (Host gateway : deployment.gateways()) {
            editConfiguration(
                    directory.getGatewayFile(gateway),
                    configuration -> configuration
                            .put("stationAddress", gateway.getLinkAddress())
                            .putPOJO("replicas", mapAddresses(deployment.listFullReplicas(), Host::getLinkAddress))
                            .put("metricsAddress", gateway.getHttpAddress()));
        }
        writeStationGateways();
        Json.write(directory.getDeploymentFile(), deployment);
    }

    static void editConfiguration(Path file, Consumer<ObjectNode> editor) {
        ObjectNode configuration = Json.read(file, ObjectNode.class);
        editor.accept(configuration);
        Json.write(file, configuration);
    }

    private List<String> listReplicaUrls() {
        return deployment.listFullReplicas().stream().map(deployment::getUrl).toList();
    }

    private void writeStationGateways() {
        Json.write(
                directory.getFieldDirectory().resolve("station-gateways.json"),
                SimulatedField.assignGateways(deployment, model));
    }

    private void writeReplica(Host replica, CertificateIssuer issuer, long clusterId) {
        Identity identity = new Identity(Identity.Role.REPLICA, replica.id());
        TlsFiles tls = TlsFiles.locate(TLS_DIRECTORY, identity);
        List<String> urls = listReplicaUrls();
        HttpSettings http = deployment.https()
                ? new HttpSettings(replica.getHttpAddress(), tls.certificate(), tls.privateKey(), urls, null)
                : HttpSettings.createPlain(replica.getHttpAddress(), urls);
        ReplicaConfiguration configuration = new ReplicaConfiguration(
                replica.id(),
                Path.of("data"),
                TLS_DIRECTORY,
                mapAddresses(deployment.replicas(), Host::getPeerAddress),
                replica.getLinkAddress(),
                http,
                null,
                selectLeaderTimeoutMs(),
                null,
                null,
                null,
                null,
                null,
                null,
                clusterId,
                deployment.isLogOnly(replica) ? true : null);
        Path file = directory.getReplicaFile(replica);
        Json.write(file, configuration);
        if (deployment.isLogOnly(replica)) {
            JvmOptions.writeForLogOnlyVoter(file, deployment);
        } else {
            JvmOptions.writeForReplica(file, deployment, model);
        }
        issuer.writeTlsFiles(file.resolveSibling(TLS_DIRECTORY), List.of(identity), List.of(replica.hostName()));
    }

    private void writeGateway(Host gateway, CertificateIssuer issuer) {
        Path file = directory.getGatewayFile(gateway);
        Json.write(
                file,
                new GatewayConfiguration(
                        gateway.id(),
                        TLS_DIRECTORY,
                        Path.of("data"),
                        gateway.getLinkAddress(),
                        mapAddresses(deployment.listFullReplicas(), Host::getLinkAddress),
                        gateway.getHttpAddress(),
                        null,
                        null,
                        null));
        JvmOptions.writeForService(file, deployment, model);
        issuer.writeTlsFiles(
                file.resolveSibling(TLS_DIRECTORY),
                List.of(new Identity(Identity.Role.GATEWAY, gateway.id())),
                List.of(gateway.hostName()));
    }

    private void writeField(CertificateIssuer issuer) {
        Path tlsDirectory = directory.getFieldDirectory().resolve(TLS_DIRECTORY);
        ModelFiles.write(directory.getModelFile(), model);
        writeStationGateways();
        issuer.writeTlsFiles(
                tlsDirectory,
                model.stations().stream()
                        .map(station -> new Identity(Identity.Role.STATION, station.id()))
                        .toList(),
                List.of());
        if (deployment.simulator() != null) {
            issuer.writeTlsFiles(
                    tlsDirectory,
                    List.of(SimulatorEnvironment.IDENTITY),
                    List.of(deployment.simulator().hostName()));
        }
    }

    private static Map<String, String> mapAddresses(List<Host> replicas, Function<Host, String> addressGetter) {
        return new TreeMap<>(replicas.stream().collect(Collectors.toMap(Host::id, addressGetter)));
    }

    static boolean isLargeModel(ModelDefinition model) {
        return model.switches().size() > LARGE_MODEL_SWITCH_COUNT;
    }

    private @Nullable Integer selectLeaderTimeoutMs() {
        if (deployment.leaderTimeoutMs() == null && isLargeModel(model)) {
            return LARGE_MODEL_LEADER_TIMEOUT_MS;
        }
        return deployment.leaderTimeoutMs();
    }
}
