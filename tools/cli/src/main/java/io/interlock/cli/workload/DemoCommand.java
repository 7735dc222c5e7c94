package io.interlock.cli.workload;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.LocalCluster;
import io.interlock.deployment.LocalClusterOptions;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.demo.Demo;
import io.interlock.workload.demo.Narrator;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code interlock demo}. */
@AutoService(Subcommand.class)
@Command(
        name = "demo",
        description =
                "Start a cluster and a simulated grid, and show the service at work. Exits with 1 on a wrong outcome.")
public final class DemoCommand implements Subcommand {
    private static final int MIN_STATION_COUNT = 10;
    private static final int CALM_UPDATE_RATE = 5000;

    @Option(names = "--keep-running", description = "Leave the cluster running afterwards, until Ctrl-C.")
    boolean keepRunning;

    @Option(names = "--stations", paramLabel = "N", description = "Size of the grid. Default: ${DEFAULT-VALUE}.")
    int stationCount = 420;

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "A new directory that keeps data and logs. Default: a temporary one.")
    @Nullable
    Path directory;

    @Spec
    CommandSpec specification;

    @Override
    public Integer call() throws InterruptedException {
        if (stationCount < MIN_STATION_COUNT) {
            throw new InvalidInputException(
                    "--stations must be at least " + MIN_STATION_COUNT + ", but is " + stationCount);
        }
        Narrator narrator = new Narrator(specification.commandLine().getOut(), Ansi.AUTO.enabled());
        ModelDefinition model = GridGenerator.generate(stationCount, 1);
        try (ClusterWorkspace workspace = new ClusterWorkspace(directory)) {
            if (workspace.getClusterDirectory().toFile().exists()) {
                throw new InvalidInputException(
                        "--directory " + directory + " already holds a cluster; the demo needs a new one");
            }
            narrator.printTitle("Network-wide switching interlock");
            narrator.printText(String.format(
                    Locale.ROOT,
                    "Starting 3 replicas, 2 gateways and %,d simulated stations with %,d switches. Every answer below comes from that cluster.",
                    stationCount,
                    model.switches().size()));
            LocalCluster cluster = workspace.startCluster(
                    LocalClusterOptions.of(workspace.writeModel(model), workspace.getClusterDirectory())
                            .withUpdateRate(CALM_UPDATE_RATE)
                            .withIec104Stations(1)
                            .withScadaProxy(true));
            try (InterlockClient client = InterlockClient.connect(cluster.getClusterFile());
                    SimulatorClient simulator = new SimulatorClient(cluster.getClusterFile())) {
                boolean isSuccess = new Demo(cluster.getClusterFile(), client, simulator, narrator).runScenes();
                if (isSuccess && keepRunning) {
                    simulator.updateSettings(new Settings(CALM_UPDATE_RATE, null));
                    simulator.applyScenario(new ScenarioRequest(Scenario.NORMAL, null));
                    printSignIn(
                            narrator, cluster, workspace.getClusterDirectory().resolve(ClusterFile.FILE_NAME));
                    Thread.currentThread().join();
                } else if (isSuccess) {
                    narrator.printText("Run it with --keep-running to explore the grid in the console.");
                }
                return isSuccess ? 0 : 1;
            }
        }
    }

    private static void printSignIn(Narrator narrator, LocalCluster cluster, Path clusterFile) {
        String url = cluster.getClusterFile().replicas().stream()
                .filter(replica -> cluster.getProcess(replica.id()).isAlive())
                .findFirst()
                .orElseThrow()
                .url();
        narrator.printTitle("The grid is back in its normal state. Press Ctrl-C to stop the cluster.");
        narrator.printPreformatted("""
                Console:      %s
                Sign in with: %s  (the token of operator1)
                Other users:  %s
                """.formatted(url, cluster.getClusterFile().getToken("operator1"), clusterFile));
    }
}
