package io.interlock.cli.deployment;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.ClusterFile;
import io.interlock.deployment.DialedProtocol;
import io.interlock.deployment.LocalCluster;
import io.interlock.deployment.NetworkConditionsFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code interlock up}. */
@AutoService(Subcommand.class)
@Command(name = "up", description = "Run a cluster and a simulated field on this machine until interrupted.")
public final class UpCommand implements Subcommand {
    private static final long CONDITIONS_POLL_INTERVAL_MS = 50;

    @Option(names = "--model", required = true, paramLabel = "FILE", description = "Network model.")
    Path modelFile;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Data and logs. An existing cluster in it is resumed.")
    Path directory;

    @Option(
            names = "--update-rate",
            paramLabel = "N",
            description = "Total of voltage noise and position refreshes per second. Default: 0.")
    int updateRate;

    @Option(
            names = "--manual-field",
            description = "Positions and voltages change only through the simulator's control API.")
    boolean isManualField;

    @Option(
            names = "--iec104-config",
            paramLabel = "FILE",
            description = "A gateway's iec104 object. Its stations are external: dialed, not simulated or awaited.")
    @Nullable
    Path iec104File;

    @Option(names = "--dnp3-config", paramLabel = "FILE", description = "The same for a gateway's dnp3 object.")
    @Nullable
    Path dnp3File;

    @Option(
            names = "--scada-proxy",
            description =
                    "Give each external station, or without any each simulated IEC 104 or DNP3 station, a plaintext"
                            + " loopback SCADA proxy on its gateways.")
    boolean hasScadaProxy;

    @Option(names = "--shadow", description = "Only observe those stations, and send them no command.")
    boolean isShadow;

    @Mixin
    LocalClusterMixin cluster = new LocalClusterMixin();

    @Override
    public Integer call() throws InterruptedException {
        try (LocalCluster running = LocalCluster.start(cluster.createOptions(modelFile, directory)
                .withUpdateRate(updateRate)
                .withExternalStations(DialedProtocol.IEC104, iec104File)
                .withExternalStations(DialedProtocol.DNP3, dnp3File)
                .withScadaProxy(hasScadaProxy)
                .withShadow(isShadow)
                .withManualField(isManualField))) {
            NetworkConditionsFile conditions =
                    new NetworkConditionsFile(directory, running.getNetwork(), System.out::println);
            System.out.println("The cluster is ready. Press Ctrl-C to stop it.");
            System.out.println("Console and API: "
                    + String.join(" ", running.getClusterFile().getReplicaUrls()));
            System.out.println((hasScadaProxy ? "Tokens and proxy addresses: " : "Tokens: ")
                    + directory.resolve(ClusterFile.FILE_NAME));
            while (true) {
                conditions.applyChanges();
                Thread.sleep(CONDITIONS_POLL_INTERVAL_MS);
            }
        }
    }
}
