package io.interlock.cli.deployment;

import io.interlock.deployment.SimulatedField;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a local cluster and a cluster on several hosts have in common. */
final class DeploymentMixin {
    @Option(names = "--rules", paramLabel = "FILE", description = "Initial rule modes.")
    @Nullable
    Path rulesFile;

    @Option(
            names = "--leader-timeout-ms",
            paramLabel = "MS",
            description = "How long followers wait for a silent leader.")
    @Nullable
    Integer leaderTimeoutMs;

    @Option(
            names = "--stations-per-process",
            paramLabel = "N",
            description = "Simulated stations in one process. Default: ${DEFAULT-VALUE}.")
    int stationsPerProcess = SimulatedField.Settings.DEFAULT_STATIONS_PER_PROCESS;
}
