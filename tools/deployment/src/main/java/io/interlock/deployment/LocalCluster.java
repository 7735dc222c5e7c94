package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.PowerPoints;
import io.interlock.generator.GridLoading;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.server.warmup.ProcessWarmUp;
import io.interlock.transport.PortAllocator;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Replicas, gateways and simulated stations as child processes on loopback ports. No child is restarted. */
public final class LocalCluster implements AutoCloseable {
    /** The optimizing compiler takes 10 s of CPU time in each process: too much for few cores, useless for a tiny grid. */
    private static final int MIN_CORES_FOR_OPTIMIZATION = 5;

    private static final int MIN_SWITCHES_FOR_OPTIMIZATION = 2_000;
    static final List<String> FAST_START_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-D" + ProcessWarmUp.DURATION_PROPERTY + "=0");

    private final LocalClusterOptions options;
    private final DeploymentDirectory directory;
    private final PortAllocator ports;
    private final DirectoryLock lock;
    private final SimulatedField field;
    private final DialedStationOptions dialedStations;
    private final Map<String, ChildProcess> processes = new LinkedHashMap<>();
    private final List<String> jvmOptions;
    private final List<String> simulatedStations;
    private final boolean hasPowerPoints;
    private final ProxyNetwork network;
    private final Map<String, String> proxyUrlByReplica = new LinkedHashMap<>();
    private boolean isClosed;

    private LocalCluster(LocalClusterOptions options, PortAllocator ports, DirectoryLock lock) {
        this.options = options;
        this.lock = lock;
        this.ports = ports;
        network = new ProxyNetwork(options.siteRoundTripMs);
        network.setLossPercent(options.siteLossPercent);
        directory = new DeploymentDirectory(options.directory);
        ModelDefinition original = ModelFiles.read(options.modelFile);
        ModelDefinition model = options.addsLoading ? GridLoading.addToModel(original) : original;
        boolean hasShadowOrProxy = options.isShadow || options.hasScadaProxy;
        if (hasShadowOrProxy
                && options.externalFiles.isEmpty()
                && options.iec104StationCount == 0
                && options.dnp3StationCount == 0) {
            throw new InvalidInputException(
                    "--scada-proxy and --shadow need --iec104-config or --iec104-stations, or --dnp3-config or --dnp3-stations");
        }
        Map<DialedProtocol, ExternalStations> external = new EnumMap<>(DialedProtocol.class);
        Set<String> externalIds = new HashSet<>();
        options.externalFiles.forEach((protocol, file) -> {
            ExternalStations stations = ExternalStations.readFile(protocol, file, model, hasShadowOrProxy);
            external.put(protocol, stations);
            for (String id : stations.rowsByStation().keySet()) {
                if (!externalIds.add(id)) {
                    throw new InvalidInputException(
                            "station '" + id + "' is in both --iec104-config and --dnp3-config");
                }
            }
        });
        dialedStations = new DialedStationOptions(
                external,
                station -> external.isEmpty() || externalIds.contains(station),
                options.isShadow,
                options.hasScadaProxy ? ports : null,
                options.behaviors);
        boolean usesOptimizingCompiler = Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_OPTIMIZATION
                && model.switches().size() >= MIN_SWITCHES_FOR_OPTIMIZATION;
        jvmOptions = usesOptimizingCompiler ? List.of() : FAST_START_OPTIONS;
        hasPowerPoints = PowerPoints.hasRating(model);
        simulatedStations = model.stations().stream()
                .map(ModelDefinition.Station::id)
                .filter(id -> !externalIds.contains(id))
                .toList();
        int iec104Count = Math.clamp(options.iec104StationCount, 0, simulatedStations.size());
        if (options.dnp3StationCount > 0 && options.iec104StationCount > 0 && iec104Count == simulatedStations.size()) {
            throw new InvalidInputException("--iec104-stations leaves no simulated station for --dnp3-stations");
        }
        List<Integer> stationPorts = StationPorts.reservePorts(
                directory,
                simulatedStations,
                iec104Count + Math.clamp(options.dnp3StationCount, 0, simulatedStations.size() - iec104Count),
                ports);
        var fieldSettings = new SimulatedField.Settings(
                options.updateRate,
                options.stationsPerProcess,
                options.isManualField,
                stationPorts.subList(0, iec104Count),
                stationPorts.subList(iec104Count, stationPorts.size()),
                /* isRecorded= */ false);
        lock.acquireLock();
        Deployment deployment = LocalDeployment.openDeployment(directory, model, options, ports);
        // A new directory exists only now, because bad input must create nothing.
        lock.acquireLock();
        deleteClusterFile();
        options.directory.resolve(NetworkConditionsFile.FILE_NAME).toFile().delete();
        field = new SimulatedField(directory, deployment, model);
        Map<String, Path> simulatorFiles = field.writeConfigurations(fieldSettings, dialedStations);
        if (options.siteRoundTripMs > 0) {
            addSiteProxies(deployment);
        }
        deployment.replicas().forEach(host -> startChild(host.id(), "replica", directory.getReplicaFile(host)));
        deployment.gateways().forEach(host -> startChild(host.id(), "gateway", directory.getGatewayFile(host)));
        simulatorFiles.forEach((name, file) -> startChild(name, "simulate", file));
    }

    /** Returns once every replica is ready, all simulated stations are fresh and {@code cluster.json} is written. */
    public static LocalCluster start(LocalClusterOptions options) {
        PortAllocator ports = new PortAllocator();
        DirectoryLock lock = new DirectoryLock(options.directory);
        Runnable cleanup = () -> {
            ports.close();
            lock.close();
        };
        try {
            LocalCluster cluster = new LocalCluster(options, ports, lock);
            cleanup = cluster::close;
            Runtime.getRuntime().addShutdownHook(new Thread(cleanup, "cluster-shutdown"));
            cluster.getClusterFile().replicas().forEach(replica -> cluster.waitUntilReady(replica.id()));
            cluster.directory.readDeployment().gateways().forEach(cluster::waitUntilListening);
            Json.writeSecret(options.directory.resolve(ClusterFile.FILE_NAME), cluster.getClusterFile());
            return cluster;
        } catch (RuntimeException e) {
            cleanup.run();
            throw e;
        }
    }

    /** Each start first restores the direct addresses, so the sites are not stored with the cluster. */
    private void addSiteProxies(Deployment deployment) {
        ProxiedLinks links = new ProxiedLinks(network, ports, deployment.replicas());
        for (Deployment.Host replica : deployment.listFullReplicas()) {
            proxyUrlByReplica.put(
                    replica.id(),
                    deployment.getUrl(replica).replace(replica.getHttpAddress(), links.addClientProxy(replica)));
        }
        for (Deployment.Host replica : deployment.replicas()) {
            ClusterInitializer.editConfiguration(directory.getReplicaFile(replica), configuration -> {
                links.configureReplica(replica, configuration);
                configuration.withObjectProperty("http").putPOJO("peerUrls", List.copyOf(proxyUrlByReplica.values()));
            });
        }
        for (Deployment.Host gateway : deployment.gateways()) {
            ClusterInitializer.editConfiguration(
                    directory.getGatewayFile(gateway),
                    configuration -> links.configureGateway(gateway, deployment.logOnlyVoter(), configuration));
        }
    }

    private void startChild(String name, String command, Path configurationFile) {
        processes.put(
                name,
                new ChildProcess(
                        command,
                        configurationFile,
                        options.directory.resolve("logs").resolve(name + ".log"),
                        jvmOptions));
    }

    /** Waits until replica {@code replicaId} is ready and sees all simulated stations fresh. Fails if a process exits meanwhile. */
    public void waitUntilReady(String replicaId) {
        ReplicaReadiness.waitUntilReady(
                getClusterFile(),
                replicaId,
                Set.copyOf(simulatedStations)::contains,
                hasPowerPoints ? simulatedStations : List.of(),
                () -> processes.forEach(LocalCluster::checkAlive));
    }

    /** A gateway binds its metrics address last, after those of its SCADA proxies. */
    private void waitUntilListening(Deployment.Host gateway) {
        ReplicaReadiness.waitUntilResolved(
                gateway.id(),
                () -> {
                    try {
                        new Socket(gateway.hostName(), gateway.basePort()).close();
                        return "";
                    } catch (IOException e) {
                        return e.toString();
                    }
                },
                () -> processes.forEach(LocalCluster::checkAlive));
    }

    private static void checkAlive(String name, ChildProcess process) {
        if (!process.isAlive()) {
            throw new InvalidInputException(
                    "%s has exited. The end of %s:\n%s".formatted(name, process.getLogFile(), process.readLogTail()));
        }
    }

    /** Returns the proxies between the simulated sites. It has no link unless the options name a round trip. */
    public ProxyNetwork getNetwork() {
        return network;
    }

    public DeploymentDirectory getDirectory() {
        return directory;
    }

    public ClusterFile getClusterFile() {
        return field.createClusterFile(name -> getProcess(name).getPid(), proxyUrlByReplica);
    }

    /** Returns the processes by name: {@code r1}, {@code g1}, {@code simulator}, {@code stations1} and so on. */
    public Map<String, ChildProcess> getProcesses() {
        return Collections.unmodifiableMap(processes);
    }

    public ChildProcess getProcess(String name) {
        return Objects.requireNonNull(processes.get(name), () -> "no process named " + name);
    }

    private void deleteClusterFile() {
        options.directory.resolve(ClusterFile.FILE_NAME).toFile().delete();
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            deleteClusterFile();
            processes.values().stream().map(ChildProcess::stop).toList().forEach(CompletableFuture::join);
            network.close();
            ports.close();
            lock.close();
        }
    }
}
