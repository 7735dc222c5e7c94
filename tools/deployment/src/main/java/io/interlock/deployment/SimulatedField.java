package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.simulator.SimulatorConfiguration;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.station.GatewayAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the simulator's configuration files for an initialized cluster, and describes that cluster for clients. */
public final class SimulatedField {
    /**
     * Settings that may change between runs.
     *
     * @param iec104Ports a port for each of the first stations that have points, which then use IEC 104
     * @param dnp3Ports the same for the next stations, which use DNP3
     * @param isRecorded whether each process records its events in {@code NAME.jsonl}
     */
    public record Settings(
            int updateRate,
            int stationsPerProcess,
            boolean isManual,
            List<Integer> iec104Ports,
            List<Integer> dnp3Ports,
            boolean isRecorded) {
        public static final int DEFAULT_STATIONS_PER_PROCESS = 1000;

        public Settings {
            if (updateRate < 0 || stationsPerProcess < 1) {
                throw new InvalidInputException(
                        "the update rate (%d) must be at least 0, and the stations per process (%d) at least 1"
                                .formatted(updateRate, stationsPerProcess));
            }
        }
    }

    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final ModelDefinition model;
    private final Host simulator;
    private final DialedStationWiring wiring;
    private final InitialUsers.TokenFile tokens;

    public SimulatedField(DeploymentDirectory directory, Deployment deployment, ModelDefinition model) {
        this.directory = directory;
        this.deployment = deployment;
        this.model = model;
        wiring = new DialedStationWiring(directory, deployment, model);
        simulator = Objects.requireNonNull(deployment.simulator());
        tokens = Json.read(directory.getTokenFile(), InitialUsers.TokenFile.class);
    }

    static List<HostedStation> assignGateways(Deployment deployment, ModelDefinition model) {
        return IntStream.range(0, model.stations().size())
                .mapToObj(index -> new HostedStation(
                        model.stations().get(index).id(),
                        deployment.getGatewaysOfStation(index).stream()
                                .map(gateway -> new GatewayAddress(gateway.id(), gateway.getLinkAddress()))
                                .toList(),
                        null))
                .toList();
    }

    /** Returns the configuration file of each simulator process, by process name. */
    public Map<String, Path> writeConfigurations(Settings settings) {
        return writeConfigurations(settings, DialedStationOptions.DEFAULT);
    }

    /** As {@link #writeConfigurations(Settings)}, with external stations, shadow mode or SCADA proxies. */
    public Map<String, Path> writeConfigurations(Settings settings, DialedStationOptions options) {
        if (options.proxyPorts() != null && !tokens.users().containsKey(ClusterFile.PROXY_USER)) {
            throw new InvalidInputException(
                    "the cluster in %s was created without the user \"%s\", which --scada-proxy needs; use a new directory"
                            .formatted(directory.root(), ClusterFile.PROXY_USER));
        }
        List<HostedStation> stations = assignGateways(deployment, model);
        for (DialedProtocol protocol : DialedProtocol.values()) {
            List<Integer> ports = protocol == DialedProtocol.DNP3 ? settings.dnp3Ports() : settings.iec104Ports();
            stations = wiring.convertStations(protocol, stations, simulator.hostName(), ports, options);
        }
        var grid = new SimulatorConfiguration.Grid(
                directory.getModelFile().getFileName(),
                Path.of("field.state"),
                simulator.getHttpAddress(),
                tokens.simulator(),
                settings.updateRate(),
                settings.isManual());
        boolean isSingleProcess = stations.size() <= settings.stationsPerProcess();
        Map<String, Path> files = new LinkedHashMap<>();
        Path gridFile = writeConfiguration(simulator.id(), grid, isSingleProcess ? stations : List.of(), settings);
        JvmOptions.writeForService(gridFile, deployment, model);
        files.put(simulator.id(), gridFile);
        for (int start = 0; !isSingleProcess && start < stations.size(); start += settings.stationsPerProcess()) {
            String name = "stations" + files.size();
            List<HostedStation> group =
                    stations.subList(start, Math.min(stations.size(), start + settings.stationsPerProcess()));
            Path file = writeConfiguration(name, null, group, settings);
            JvmOptions.writeForStations(file, group.size());
            files.put(name, file);
        }
        return files;
    }

    private Path writeConfiguration(
            String name, SimulatorConfiguration.@Nullable Grid grid, List<HostedStation> stations, Settings settings) {
        Path file = directory.getFieldDirectory().resolve(name + ".json");
        Json.writeSecret(
                file,
                new SimulatorConfiguration(
                        ClusterInitializer.TLS_DIRECTORY,
                        simulator.getLinkAddress(),
                        grid,
                        stations,
                        settings.isRecorded() ? Path.of(name + ".jsonl") : null));
        return file;
    }

    /** Returns the content of {@code cluster.json}. {@code pidLookup} maps a replica or gateway id to its process id. */
    public ClusterFile createClusterFile(ToLongFunction<String> pidLookup) {
        return createClusterFile(pidLookup, Map.of());
    }

    ClusterFile createClusterFile(ToLongFunction<String> pidLookup, Map<String, String> proxyUrlByReplica) {
        Map<String, ClusterFile.User> users = new LinkedHashMap<>();
        tokens.users().forEach((name, token) -> users.put(name, new ClusterFile.User(token)));
        Path caCertificate = directory
                .getAuthorityDirectory()
                .resolve(CertificateIssuer.CERTIFICATE_FILE_NAME)
                .toAbsolutePath();
        Function<Host, ClusterFile.Replica> describeReplica = host -> new ClusterFile.Replica(
                host.id(),
                proxyUrlByReplica.getOrDefault(host.id(), deployment.getUrl(host)),
                pidLookup.applyAsLong(host.id()));
        return new ClusterFile(
                deployment.listFullReplicas().stream().map(describeReplica).toList(),
                deployment.gateways().stream()
                        .map(host -> new ClusterFile.Gateway(
                                host.id(), pidLookup.applyAsLong(host.id()), wiring.getProxyAddresses(host.id())))
                        .toList(),
                (simulator.isLoopback() ? "http://" : "https://") + simulator.getHttpAddress(),
                tokens.simulator(),
                users,
                deployment.https() ? caCertificate.toString() : null,
                deployment.https()
                        ? new String(FileAccess.readBytes(caCertificate, Json.MAX_FILE_BYTES), StandardCharsets.UTF_8)
                        : null,
                wiring.getShadowStations(),
                wiring.getStationCertificates(),
                deployment.replicas().stream()
                        .filter(deployment::isLogOnly)
                        .map(describeReplica)
                        .findAny()
                        .orElse(null),
                wiring.findDnp3Stations());
    }
}
