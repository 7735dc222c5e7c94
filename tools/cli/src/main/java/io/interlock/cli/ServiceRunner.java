package io.interlock.cli;

import io.interlock.archive.store.RocksDbLibrary;
import io.interlock.cli.logging.LogQueue;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.CompilerPriority;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.GatewayProcess;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import java.nio.file.Path;
import picocli.CommandLine.ExitCode;

/** The bodies of {@code interlock replica} and {@code gateway}, which {@link Main} can also call without parsing a command line. */
public final class ServiceRunner {
    private ServiceRunner() {}

    /** Returns the exit status once the replica has failed. */
    public static int runReplica(Path configurationFile) {
        CompilerPriority.lowerInBackground();
        RocksDbLibrary.startLoading();
        ReplicaProcess process = ReplicaProcess.start(Json.read(configurationFile, ReplicaConfiguration.class));
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            process.close();
                            LogQueue.flush();
                        },
                        "shutdown"));
        AotCache.findConfigured().ifPresent(AotCache::createInBackground);
        String fatalError = process.awaitFatalError();
        LogQueue.flush();
        System.err.println("error: " + fatalError);
        return ExitCode.SOFTWARE;
    }

    /** Returns only if this thread is interrupted. */
    public static int runGateway(Path configurationFile) {
        CompilerPriority.lowerInBackground();
        try (GatewayProcess unused = GatewayProcess.start(Json.read(configurationFile, GatewayConfiguration.class))) {
            AotCache.findConfigured().ifPresent(AotCache::createInBackground);
            Thread.currentThread().join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return ExitCode.SOFTWARE;
    }
}
