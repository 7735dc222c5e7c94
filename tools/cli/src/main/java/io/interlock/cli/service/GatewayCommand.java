package io.interlock.cli.service;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.CompilerPriority;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.GatewayProcess;
import io.interlock.protocol.codec.Json;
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
    public Integer call() throws InterruptedException {
        CompilerPriority.lowerInBackground();
        try (GatewayProcess unused = GatewayProcess.start(Json.read(configurationFile, GatewayConfiguration.class))) {
            AotCache.findConfigured().ifPresent(AotCache::createInBackground);
            Thread.currentThread().join();
        }
        return 0;
    }
}
