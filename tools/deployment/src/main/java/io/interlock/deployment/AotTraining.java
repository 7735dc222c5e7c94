package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.server.warmup.ProcessWarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The execution that an {@link AotCache} records: a restoration on a small generated grid, with a restart of all
 * replicas. The JVM delays the compilation of a method that was only lukewarm here, so the load must resemble a storm.
 * The generator and the operators run in child processes, because a service loads every class of the cache.
 */
public final class AotTraining {
    private static final String STATION_COUNT = "40";
    private static final String COMMAND_RATE = "150";
    private static final String UPDATE_RATE = "15000";
    private static final Duration STORM_DURATION = Duration.ofSeconds(16);

    private AotTraining() {}

    /** Runs a cluster in the new {@code directory}. A failed request on a busy machine only makes it less thorough. */
    public static void runTraining(Path directory) throws IOException, InterruptedException {
        System.setProperty(ProcessWarmUp.DURATION_PROPERTY, "0");
        Path modelFile = Files.createDirectories(directory).resolve("model.json");
        startCommand("model", "generate", "--stations", STATION_COUNT, "--output", modelFile.toString())
                .waitFor();
        try (SingleProcessCluster cluster =
                new SingleProcessCluster(directory.resolve("cluster"), ModelFiles.read(modelFile))) {
            Path clusterFile = directory.resolve(ClusterFile.FILE_NAME);
            Json.writeSecret(clusterFile, cluster.getClusterFile());
            Process storm = startCommand(
                    "bench",
                    "--cluster=" + clusterFile,
                    "--scenario=restoration",
                    "--command-rate=" + COMMAND_RATE,
                    "--update-rate=" + UPDATE_RATE,
                    "--dispatch-delay=2000",
                    "--holds=30",
                    "--tags=30",
                    "--warm-up=0",
                    "--duration=3600");
            try {
                Thread.sleep(STORM_DURATION);
                cluster.restartReplicas();
                Thread.sleep(STORM_DURATION.dividedBy(3));
            } finally {
                storm.destroyForcibly();
            }
        }
    }

    private static Process startCommand(String... arguments) throws IOException {
        return ChildProcess.createBuilder(
                        List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", ChildProcess.SUPERVISED_OPTION),
                        arguments)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
