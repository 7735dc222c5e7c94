package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.deployment.AotCache;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs a replica until the process is terminated or the replica fails. */
@AutoService(Subcommand.class)
@Command(name = "replica", description = "Run a replica. On SIGTERM it first transfers its leadership.")
public final class ReplicaCommand implements Subcommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The replica's JSON configuration.")
    private Path configurationFile;

    @Override
    public Integer call() {
        ReplicaProcess process = ReplicaProcess.start(Json.read(configurationFile, ReplicaConfiguration.class));
        Runtime.getRuntime().addShutdownHook(new Thread(process::close, "shutdown"));
        AotCache.findConfigured().ifPresent(AotCache::createInBackground);
        System.err.println("error: " + process.awaitFatalError());
        return ExitCode.SOFTWARE;
    }
}
