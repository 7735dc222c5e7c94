package io.interlock.cli.deployment;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.ClusterFile;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.ClusterInitializer;
import io.interlock.deployment.Deployment;
import io.interlock.deployment.Deployment.Host;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.deployment.InitialUsers;
import io.interlock.deployment.SimulatedField;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.transport.Addresses;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code interlock init}. */
@AutoService(Subcommand.class)
@Command(
        name = "init",
        description = "Create the certificates, configuration and initial data of a cluster on several hosts.",
        footer = "Each process uses 3 consecutive ports from PORT.")
public final class InitCommand implements Subcommand {
    private static final int REPLICA_PORT = 7400;
    private static final int GATEWAY_PORT = 7410;
    private static final int SIMULATOR_PORT = 7420;

    @Option(names = "--model", required = true, paramLabel = "FILE", description = "Network model.")
    Path modelFile;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives one subdirectory for each process.")
    Path outputDirectory;

    @Mixin
    DeploymentMixin deploymentOptions = new DeploymentMixin();

    @Option(
            names = "--replicas",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "3 or 5 hosts. Default port: " + REPLICA_PORT + ".")
    List<String> replicas;

    @Option(
            names = "--log-only-voter",
            paramLabel = "HOST[:PORT]",
            description = "The one of --replicas, at a small third site, that only stores the log and votes.")
    @Nullable
    String logOnlyVoter;

    @Option(
            names = "--gateways",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "2 or more hosts. Default port: " + GATEWAY_PORT + ".")
    List<String> gateways;

    @Option(
            names = "--administrators",
            split = ",",
            paramLabel = "NAME[=HASH]",
            description =
                    "At least 2. HASH is the SHA-256 of a token that the user generated; without it, a token is written to tokens.json.")
    List<String> administrators = new ArrayList<>();

    @Option(
            names = "--simulator",
            paramLabel = "HOST[:PORT]",
            description = "For a trial: configure a simulated field, its users and cluster.json. Default port: "
                    + SIMULATOR_PORT + ".")
    @Nullable
    String simulator;

    @Override
    public Integer call() {
        InitialUsers users = new InitialUsers();
        administrators.forEach(specification -> users.addUser(specification, Role.ADMINISTRATOR));
        if (simulator != null) {
            users.addSimulationUsers();
        } else if (administrators.size() < 2) {
            throw new InvalidInputException(
                    "--administrators names " + administrators.size() + " users, expected at least 2");
        }
        Deployment deployment = new Deployment(
                Deployment.FORMAT,
                parseHosts("r", replicas, REPLICA_PORT),
                parseHosts("g", gateways, GATEWAY_PORT),
                simulator == null ? null : parseHost("simulator", simulator, SIMULATOR_PORT),
                true,
                deploymentOptions.leaderTimeoutMs,
                findLogOnlyVoterId());
        var fieldSettings = new SimulatedField.Settings(
                0, deploymentOptions.stationsPerProcess, false, List.of(), List.of(), false);
        ModelDefinition model = ModelFiles.read(modelFile);
        DeploymentDirectory directory = new DeploymentDirectory(outputDirectory);
        new ClusterInitializer(directory, deployment, model)
                .initializeCluster(
                        deploymentOptions.rulesFile == null
                                ? RuleModes.DEFAULTS
                                : Json.read(deploymentOptions.rulesFile, RuleModes.class),
                        users);

        System.out.println("Copy each subdirectory of " + outputDirectory + " to its host, and run there:");
        deployment.replicas().forEach(host -> printStartCommand(host, "replica", directory.getReplicaFile(host)));
        deployment.gateways().forEach(host -> printStartCommand(host, "gateway", directory.getGatewayFile(host)));
        Host simulatorHost = deployment.simulator();
        if (simulatorHost != null) {
            SimulatedField field = new SimulatedField(directory, deployment, model);
            field.writeConfigurations(fieldSettings)
                    .values()
                    .forEach(file -> printStartCommand(simulatorHost, "simulate", file));
            Json.writeSecret(outputDirectory.resolve(ClusterFile.FILE_NAME), field.createClusterFile(id -> 0));
        }
        System.out.println("Station certificates and gateway assignments: " + directory.getFieldDirectory());
        System.out.println("Generated tokens: " + directory.getTokenFile());
        System.out.println("Keep " + directory.getAuthorityDirectory()
                + " offline: its key can impersonate any process or station.");
        return 0;
    }

    private @Nullable String findLogOnlyVoterId() {
        if (logOnlyVoter == null) {
            return null;
        }
        String address =
                parseHost("--log-only-voter", logOnlyVoter, REPLICA_PORT).getHttpAddress();
        return parseHosts("r", replicas, REPLICA_PORT).stream()
                .filter(replica -> replica.getHttpAddress().equals(address))
                .findAny()
                .orElseThrow(() -> new InvalidInputException(
                        "--log-only-voter is \"" + logOnlyVoter + "\", expected one of --replicas " + replicas))
                .id();
    }

    private void printStartCommand(Host host, String command, Path configurationFile) {
        System.out.printf(
                "  %s: interlock %s --config %s%n",
                host.hostName(), command, outputDirectory.relativize(configurationFile));
    }

    private static List<Host> parseHosts(String idPrefix, List<String> addresses, int defaultPort) {
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> parseHost(idPrefix + (index + 1), addresses.get(index), defaultPort))
                .toList();
    }

    private static Host parseHost(String id, String text, int defaultPort) {
        try {
            InetSocketAddress address = Addresses.parse(text.matches(".*:\\d+") ? text : text + ":" + defaultPort);
            return new Host(id, address.getHostString(), address.getPort());
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(
                    "the address of " + id + " is \"" + text + "\", expected HOST or HOST:PORT", e);
        }
    }
}
