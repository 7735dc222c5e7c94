package io.interlock.faultharness.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.CertificateIssuer;
import io.interlock.deployment.ChildProcess;
import io.interlock.deployment.ClusterInitializer;
import io.interlock.deployment.Deployment;
import io.interlock.deployment.Deployment.Host;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.deployment.DialedProtocol;
import io.interlock.deployment.DialedStationOptions;
import io.interlock.deployment.InitialUsers;
import io.interlock.deployment.LocalDeployment;
import io.interlock.deployment.ProxiedLinks;
import io.interlock.deployment.ProxyNetwork;
import io.interlock.deployment.SimulatedField;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.transport.Identity;
import io.interlock.transport.PortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A generated grid, two gateways, the replicas and one spare replica that is not a member. Every link to a replica,
 * except HTTP, passes through the {@link ProxyNetwork}.
 */
public final class ProxiedCluster implements AutoCloseable {
    /** The delay of a blocked direction. */
    public static final long BLOCKED_MS = TimeUnit.DAYS.toMillis(1);

    public static final String SIMULATOR = "simulator";
    public static final List<String> GATEWAYS = List.of("g1", "g2");
    /** Far below the default, so that faults meet snapshots and log compaction. */
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 5_000;

    private final PortAllocator ports = new PortAllocator();
    private final ProxyNetwork network;
    private final ProxiedLinks links;
    private final Map<String, Host> replicas = new LinkedHashMap<>();
    private final Map<String, ServiceProcess> processes = new LinkedHashMap<>();
    private final ClusterSettings settings;
    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final AotCache aotCache;

    public ProxiedCluster(Path root, ClusterSettings settings) {
        this.settings = settings;
        directory = new DeploymentDirectory(root.toAbsolutePath());
        aotCache = new AotCache(directory.root().resolve("services.aot"));
        IntStream.rangeClosed(1, settings.replicaCount() + 1)
                .forEach(number -> replicas.put("r" + number, createHost("r" + number)));
        network = new ProxyNetwork(settings.siteRoundTripMs());
        links = new ProxiedLinks(network, ports, replicas.values());
        deployment = new Deployment(
                Deployment.FORMAT,
                replicas.values().stream().limit(settings.replicaCount()).toList(),
                GATEWAYS.stream().map(this::createHost).toList(),
                createHost(SIMULATOR),
                false,
                LocalDeployment.selectLeaderTimeoutMs(settings.leaderTimeoutMs()),
                settings.hasLogOnlyVoter() ? LocalDeployment.LOG_ONLY_VOTER_ID : null);
    }

    private Host createHost(String id) {
        return new Host(id, "127.0.0.1", ports.allocatePorts(Host.PORT_COUNT));
    }

    /** Starts the processes without waiting for them, and returns the path of {@code cluster.json}. */
    public Path startProcesses() throws IOException {
        ModelDefinition model = settings.modelFile() == null ? generateModel() : ModelFiles.read(settings.modelFile());
        int stationCount = model.stations().size();
        new ClusterInitializer(directory, deployment, model)
                .initializeCluster(RuleModes.DEFAULTS, new InitialUsers().addSimulationUsers());
        // An installed service has this cache from its second start on. Cached classes would hide patched ones.
        if (settings.patchDirectory() == null) {
            aotCache.createIfMissing();
        }
        SimulatedField field = new SimulatedField(directory, deployment, model);
        List<Integer> iec104Ports = ports.allocatePortList(stationCount * settings.iec104Percent() / 100);
        List<Integer> dnp3Ports = ports.allocatePortList(stationCount * settings.dnp3Percent() / 100);
        Map<String, Path> simulatorFiles = field.writeConfigurations(
                new SimulatedField.Settings(settings.updateRate(), stationCount, false, iec104Ports, dnp3Ports, true),
                new DialedStationOptions(
                        Map.of(),
                        selectScadaStations(model, iec104Ports.size() + dnp3Ports.size())::contains,
                        false,
                        ports,
                        Map.of(
                                DialedProtocol.IEC104,
                                new BehaviorSelection(settings.iec104Behaviors()),
                                DialedProtocol.DNP3,
                                new BehaviorSelection(settings.dnp3Behaviors()))));
        addProcess(SIMULATOR, "simulate", requireNonNull(simulatorFiles.get(SIMULATOR)));
        Host spare = List.copyOf(replicas.values()).getLast();
        writeSpareFiles(spare);
        for (Host replica : replicas.values()) {
            addReplica(replica);
        }
        for (Host gateway : deployment.gateways()) {
            addGateway(gateway);
        }
        // A paused child cannot notice that this JVM has ended.
        Runtime.getRuntime().addShutdownHook(new Thread(this::killProcesses));
        processes.keySet().stream()
                .filter(name -> !name.equals(spare.id()))
                .forEach(name -> getProcess(name).start());
        Path clusterFile = directory.root().resolve("cluster.json");
        Json.writeSecret(clusterFile, field.createClusterFile(name -> 0));
        return clusterFile;
    }

    private ModelDefinition generateModel() {
        ModelDefinition generated = GridGenerator.generate(settings.stationCount(), settings.seed());
        return settings.hasStormEquipment() ? StormEquipment.addToModel(generated) : generated;
    }

    /** Spreads the share of stations with a SCADA proxy evenly over the model. */
    private Set<String> selectScadaStations(ModelDefinition model, int dialedStationCount) {
        return IntStream.range(0, dialedStationCount)
                .filter(index -> index * settings.proxyPercent() % 100 < settings.proxyPercent())
                .mapToObj(index -> model.stations().get(index).id())
                .collect(Collectors.toSet());
    }

    private void writeSpareFiles(Host spare) throws IOException {
        Path file = directory.getReplicaFile(spare);
        Path template = directory.getReplicaFile(deployment.replicas().getFirst());
        CertificateIssuer.open(directory.getAuthorityDirectory())
                .writeTlsFiles(
                        file.resolveSibling("tls"),
                        List.of(new Identity(Identity.Role.REPLICA, spare.id())),
                        List.of(spare.hostName()));
        Files.copy(template, file);
        Files.copy(template.resolveSibling("replica.jvm"), file.resolveSibling("replica.jvm"));
    }

    private void addReplica(Host replica) throws IOException {
        Path file = directory.getReplicaFile(replica);
        ObjectNode configuration = JsonFiles.readObject(file)
                .put("id", replica.id())
                .put("gatewayAddress", replica.getLinkAddress())
                .put("snapshotIntervalEntries", SNAPSHOT_INTERVAL_ENTRIES);
        configuration.withObjectProperty("http").put("address", replica.getHttpAddress());
        links.configureReplica(replica, configuration);
        JsonFiles.writeObject(file, configuration);
        addProcess(replica.id(), "replica", file);
    }

    private void addGateway(Host gateway) throws IOException {
        Path file = directory.getGatewayFile(gateway);
        ObjectNode configuration = JsonFiles.readObject(file);
        links.configureGateway(gateway, deployment.logOnlyVoter(), configuration);
        JsonFiles.writeObject(file, configuration);
        addProcess(gateway.id(), "gateway", file);
    }

    private void addProcess(String name, String command, Path configurationFile) throws IOException {
        Path logFile = Files.createDirectories(directory.root().resolve("logs")).resolve(name + ".log");
        ServiceProcess process = new ServiceProcess(
                command, configurationFile, logFile, settings.hasOwnClocks(), aotCache.listJvmOptions());
        if (settings.patchDirectory() != null) {
            process.prependClassPath(settings.patchDirectory());
        }
        processes.put(name, process);
    }

    public ServiceProcess getProcess(String name) {
        return requireNonNull(processes.get(name));
    }

    public List<String> listCrashedProcesses() {
        return processes.keySet().stream()
                .filter(name -> getProcess(name).hasCrashed())
                .toList();
    }

    /** Returns the ids of the members and of the spare. */
    public List<String> listReplicas() {
        return List.copyOf(replicas.keySet());
    }

    /** See {@link ProxyNetwork#setDelay}. */
    public void setDelay(List<String> senders, List<String> receivers, long delayMs) {
        network.setDelay(senders, receivers, delayMs);
    }

    public boolean shareSite(String firstName, String secondName) {
        return ProxyNetwork.getSite(firstName) == ProxyNetwork.getSite(secondName);
    }

    public void isolateSite(String processName) {
        network.isolateSite(processName);
    }

    public void setLossPercent(double lossPercent) {
        network.setLossPercent(lossPercent);
    }

    public void delayProcess(String processName, long delayMs) {
        network.delayProcess(processName, delayMs);
    }

    /** See {@link ProxyNetwork#healLinks}. */
    public void healLinks(boolean dropsConnections) {
        network.healLinks(dropsConnections);
    }

    public ReplicaDisk getDisk(String replica) {
        return new ReplicaDisk(directory.getReplicaFile(getHost(replica)).resolveSibling("data"));
    }

    public String getUrl(String replica) {
        return deployment.getUrl(getHost(replica));
    }

    public String getPeerAddress(String replica) {
        return getHost(replica).getPeerAddress();
    }

    private Host getHost(String replica) {
        return requireNonNull(replicas.get(replica));
    }

    /** Runs {@code interlock audit verify} on the data of {@code replica}. */
    public RecordedObservation.Audit auditReplica(String replica) {
        try {
            Process audit = ChildProcess.createBuilder(
                            List.of("-Xmx2g", "-XX:+UseSerialGC"),
                            "audit",
                            "verify",
                            "--data",
                            getDisk(replica).dataDirectory().toString())
                    .start();
            String output = new String(audit.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return new RecordedObservation.Audit(replica, audit.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void killProcesses() {
        processes.values().forEach(ServiceProcess::kill);
    }

    @Override
    public void close() {
        killProcesses();
        network.close();
        ports.close();
    }
}
