package io.interlock.cli;

import io.interlock.archive.store.RocksDbLibrary;
import io.interlock.cli.logging.LogQueue;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.ThreadPriorities;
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
        ThreadPriorities.lowerInBackground();
        RocksDbLibrary.startLoading();
        ReplicaProcess process = ReplicaProcess.start(Json.read(configurationFile, ReplicaConfiguration.class));
        addShutdownHook(process::close);
        AotCache.findConfigured().ifPresent(AotCache::createInBackground);
        String fatalError = process.awaitFatalError();
        LogQueue.flush();
        System.err.println("error: " + fatalError);
        return ExitCode.SOFTWARE;
    }

    /** Returns only if this thread is interrupted. */
    public static int runGateway(Path configurationFile) {
        ThreadPriorities.lowerInBackground();
        GatewayProcess process = GatewayProcess.start(GatewayConfiguration.readFile(configurationFile));
        addShutdownHook(process::handOverStations);
        AotCache.findConfigured().ifPresent(AotCache::createInBackground);
        try {
            Thread.currentThread().join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return ExitCode.SOFTWARE;
    }

    private static void addShutdownHook(Runnable task) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            task.run();
                            LogQueue.flush();
                        },
                        "shutdown"));
    }
}
