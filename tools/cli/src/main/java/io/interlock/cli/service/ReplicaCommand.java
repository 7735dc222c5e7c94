package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.ServiceRunner;
import io.interlock.cli.Subcommand;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a replica until the process is terminated or the replica fails. */
@AutoService(Subcommand.class)
@Command(name = "replica", description = "Run a replica. On SIGTERM it first transfers its leadership.")
public final class ReplicaCommand implements Subcommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The replica's JSON configuration.")
    private Path configurationFile;

    @Override
    public Integer call() {
        return ServiceRunner.runReplica(configurationFile);
    }
}
