package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.transport.PortAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the files of a loopback cluster, or checks that the options agree with the cluster that is stored. */
public final class LocalDeployment {
    /** The one replica at the third site of a {@link ProxyNetwork}. */
    public static final String LOG_ONLY_VOTER_ID = "r3";

    private static final String LOOPBACK = "127.0.0.1";

    /** With fewer cores, the processes of a whole cluster preempt each other for longer than the default timeout. */
    private static final int MIN_CORES_FOR_DEFAULT_TIMEOUT = 8;

    private static final int SMALL_MACHINE_LEADER_TIMEOUT_MS = 500;

    private LocalDeployment() {}

    static Deployment openDeployment(
            DeploymentDirectory directory, ModelDefinition model, LocalClusterOptions options, PortAllocator ports) {
        RuleModes requestedRules = options.rulesFile == null ? null : Json.read(options.rulesFile, RuleModes.class);
        Path initialRulesFile = directory.root().resolve("initial-rules.json");
        if (!Files.exists(directory.getDeploymentFile())) {
            RuleModes rules = Objects.requireNonNullElse(requestedRules, RuleModes.DEFAULTS);
            Deployment deployment = createDeployment(options, ports);
            new ClusterInitializer(directory, deployment, model)
                    .initializeCluster(rules, new InitialUsers().addSimulationUsers());
            Json.write(initialRulesFile, rules);
            return deployment;
        }
        Deployment deployment = directory.readDeployment();
        Host simulator = deployment.simulator();
        if (simulator == null || !Files.exists(initialRulesFile)) {
            throw new InvalidInputException(directory.root() + " holds a cluster that \"up\" did not create");
        }
        checkUnchanged(directory, "--model", model, ModelFiles.read(directory.getModelFile()));
        checkUnchanged(directory, "--rules", requestedRules, Json.read(initialRulesFile, RuleModes.class));
        checkUnchanged(
                directory,
                "--replicas",
                options.replicaCount,
                deployment.replicas().size());
        checkUnchanged(
                directory,
                "--gateways",
                options.gatewayCount,
                deployment.gateways().size());
        checkUnchanged(directory, "--leader-timeout-ms", options.leaderTimeoutMs, deployment.leaderTimeoutMs());
        checkUnchanged(directory, "--https", options.isHttps || deployment.https(), deployment.https());
        checkUnchanged(
                directory,
                "--log-only-voter",
                options.hasLogOnlyVoter ? LOG_ONLY_VOTER_ID : null,
                deployment.logOnlyVoter());
        Deployment relocated = new Deployment(
                deployment.format(),
                deployment.replicas().stream()
                        .map(host -> reserveHost(host, ports))
                        .toList(),
                deployment.gateways().stream()
                        .map(host -> reserveHost(host, ports))
                        .toList(),
                reserveHost(simulator, ports),
                deployment.https(),
                deployment.leaderTimeoutMs(),
                deployment.logOnlyVoter());
        new ClusterInitializer(directory, relocated, model).updateAddresses();
        return relocated;
    }

    /** Returns {@code host}, with new ports if another program has taken one of its own. */
    private static Host reserveHost(Host host, PortAllocator ports) {
        return ports.tryReservePorts(host.basePort(), Host.PORT_COUNT) ? host : createHost(host.id(), ports);
    }

    private static void checkUnchanged(
            DeploymentDirectory directory, String option, @Nullable Object requested, @Nullable Object stored) {
        if (requested != null && !requested.equals(stored)) {
            throw new InvalidInputException(
                    "the cluster in %s was created with another %s; pass the original value, or use a new directory"
                            .formatted(directory.root(), option));
        }
    }

    /** Returns {@code requestedMs} or, if that is null, the default for a whole cluster on this machine. Null is the service's. */
    public static @Nullable Integer selectLeaderTimeoutMs(@Nullable Integer requestedMs) {
        if (requestedMs == null && Runtime.getRuntime().availableProcessors() < MIN_CORES_FOR_DEFAULT_TIMEOUT) {
            return SMALL_MACHINE_LEADER_TIMEOUT_MS;
        }
        return requestedMs;
    }

    static Deployment createDeployment(LocalClusterOptions options, PortAllocator ports) {
        return new Deployment(
                Deployment.FORMAT,
                createHosts("r", Objects.requireNonNullElse(options.replicaCount, 3), ports),
                createHosts("g", Objects.requireNonNullElse(options.gatewayCount, 2), ports),
                createHost("simulator", ports),
                options.isHttps,
                selectLeaderTimeoutMs(options.leaderTimeoutMs),
                options.hasLogOnlyVoter ? LOG_ONLY_VOTER_ID : null);
    }

    private static List<Host> createHosts(String idPrefix, int count, PortAllocator ports) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> createHost(idPrefix + number, ports))
                .toList();
    }

    private static Host createHost(String id, PortAllocator ports) {
        return new Host(id, LOOPBACK, ports.allocatePorts(Host.PORT_COUNT));
    }
}
