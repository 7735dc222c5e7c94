package io.interlock.cli.deployment;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.InvalidInputException;
import io.interlock.deployment.ClusterRecovery;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.HostReplacementFile;
import io.interlock.server.process.ReplicaConfiguration;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code interlock recover}. */
@AutoService(Subcommand.class)
@Command(
        name = "recover",
        description = "Force one stopped replica to continue without the others, as a new incarnation.")
public final class RecoverCommand implements Subcommand {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The configuration of the surviving replica.")
    Path configurationFile;

    @Option(
            names = "--accept-data-loss",
            description = "Confirms that decisions which only other replicas hold are lost.")
    boolean isConfirmed;

    @Option(
            names = "--dry-run",
            description =
                    "Compare the log with those of the running replicas and check the archive, without changing them.")
    boolean isDryRun;

    @Option(
            names = "--replace-host",
            description =
                    "Instead, state that this empty replica replaces the lost host of its id, while the cluster has no leader.")
    boolean replacesHost;

    @Option(
            names = "--voter-data",
            paramLabel = "DIRECTORY",
            description = "A copy of the data directory of the stopped log-only voter, whose later entries are kept.")
    @Nullable
    Path voterDirectory;

    @Override
    public Integer call() {
        if (replacesHost) {
            if (isDryRun || isConfirmed || voterDirectory != null) {
                throw new InvalidInputException(
                        "--replace-host excludes --dry-run, --voter-data and --accept-data-loss");
            }
            HostReplacementFile.create(Json.read(configurationFile, ReplicaConfiguration.class));
            System.out.println(
                    "Start this replica. Once it is ready, register its address with `interlock cluster add`.");
            return 0;
        }
        if (isDryRun) {
            ClusterRecovery.checkSurvivor(
                    Json.read(configurationFile, ReplicaConfiguration.class), voterDirectory, System.out::println);
            return 0;
        }
        if (!isConfirmed) {
            throw new InvalidInputException(
                    "decisions that only other replicas hold would be lost; keep the other survivors running, compare their logs with --dry-run, then pass --accept-data-loss");
        }
        long incarnation = ClusterRecovery.forceRecovery(
                Json.read(configurationFile, ReplicaConfiguration.class), voterDirectory, System.out::println);
        System.out.println(
                "Recovered as incarnation " + incarnation
                        + ". Start this replica, then the others with empty data directories. Move their old ones away and keep them.");
        return 0;
    }
}
