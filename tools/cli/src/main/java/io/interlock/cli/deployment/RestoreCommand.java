package io.interlock.cli.deployment;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.deployment.ClusterRecovery;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interlock restore}. */
@AutoService(Subcommand.class)
@Command(
        name = "restore",
        description = "Create the data directories of all replicas from a backup, as a new incarnation.")
public final class RestoreCommand implements Subcommand {
    @Option(names = "--backup", required = true, paramLabel = "FILE", description = "A backup of the cluster.")
    Path backupFile;

    @Parameters(arity = "1..*", paramLabel = "CONFIG", description = "The configuration file of every replica.")
    List<Path> configurationFiles;

    @Override
    public Integer call() {
        long incarnation = ClusterRecovery.restoreBackup(
                backupFile,
                configurationFiles.stream()
                        .map(file -> Json.read(file, ReplicaConfiguration.class))
                        .toList());
        System.out.println("Restored as incarnation " + incarnation
                + ". Copy each data directory to its host, and start all replicas.");
        return 0;
    }
}
