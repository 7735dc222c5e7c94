package io.interlock.cli;

import io.interlock.archive.store.RocksDbLibrary;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.CompilerPriority;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import java.nio.file.Path;
import picocli.CommandLine.ExitCode;

/** The body of {@code interlock replica}, which {@link Main} can also call without parsing a command line. */
public final class ReplicaRunner {
    private ReplicaRunner() {}

    /** Returns the exit status once the replica has failed. */
    public static int runReplica(Path configurationFile) {
        CompilerPriority.lowerInBackground();
        RocksDbLibrary.startLoading();
        ReplicaProcess process = ReplicaProcess.start(Json.read(configurationFile, ReplicaConfiguration.class));
        Runtime.getRuntime().addShutdownHook(new Thread(process::close, "shutdown"));
        AotCache.findConfigured().ifPresent(AotCache::createInBackground);
        System.err.println("error: " + process.awaitFatalError());
        return ExitCode.SOFTWARE;
    }
}
