package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.ServiceRunner;
import io.interlock.cli.Subcommand;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a gateway until the process is terminated. A gateway stores nothing, so it needs no orderly shutdown. */
@AutoService(Subcommand.class)
@Command(name = "gateway", description = "Run a gateway between stations and replicas.")
public final class GatewayCommand implements Subcommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The gateway's JSON configuration.")
    private Path configurationFile;

    @Override
    public Integer call() {
        return ServiceRunner.runGateway(configurationFile);
    }
}
