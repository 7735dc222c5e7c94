package io.interlock.deployment;

import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.FileAccess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * The JVM argument file {@code NAME.jvm} beside each configuration file {@code NAME.json}. The launcher reads it. The
 * alternatives are compared in journal/jvm-options.md.
 */
final class JvmOptions {
    /** ZGC, because a collector pause must stay far below the leader timeout. Java 21 needs the generational flag. */
    private static final String LOW_PAUSE_OPTIONS =
            Runtime.version().feature() < 23 ? "-XX:+UseZGC\n-XX:+ZGenerational\n" : "-XX:+UseZGC\n";

    /** G1 needs less memory and CPU time, and a pause of a gateway or a station delays no answer. */
    private static final String LOW_FOOTPRINT_OPTIONS = """
            -XX:+UseG1GC
            -XX:ParallelGCThreads=4
            -XX:MaxTenuringThreshold=1
            -XX:+UseTransparentHugePages
            -Xlog:pagesize=off
            """;

    /** With the default thresholds, a storm runs in profiling code for its first minutes. */
    private static final String EARLY_COMPILATION_OPTIONS = """
            -XX:Tier0InvokeNotifyFreqLog=5
            -XX:Tier3InvocationThreshold=30
            -XX:Tier3InvokeNotifyFreqLog=8
            -XX:Tier4InvocationThreshold=1000
            -XX:Tier4MinInvocationThreshold=200
            -XX:Tier4CompileThreshold=3000
            """;

    private static final int MAX_SMALL_PROCESS_STATIONS = 10;

    private JvmOptions() {}

    static Path locate(Path configurationFile) {
        return configurationFile.resolveSibling(
                configurationFile.getFileName().toString().replace(".json", ".jvm"));
    }

    static void writeForReplica(Path configurationFile, ModelDefinition model) {
        writeOptions(
                configurationFile,
                LOW_PAUSE_OPTIONS
                        + EARLY_COMPILATION_OPTIONS
                        + "-XX:SoftMaxHeapSize=%dm\n-Xmx%dm\n"
                                .formatted(computeTargetHeapMb(model), computeMaxHeapMb(model)));
    }

    static void writeForService(Path configurationFile, ModelDefinition model) {
        writeOptions(
                configurationFile,
                LOW_FOOTPRINT_OPTIONS
                        + "-Xmn%dm\n-Xmx%dm\n".formatted(computeTargetHeapMb(model) / 6, computeMaxHeapMb(model)));
    }

    static void writeForStations(Path configurationFile, int stationCount) {
        writeOptions(
                configurationFile,
                stationCount <= MAX_SMALL_PROCESS_STATIONS
                        ? "-Xms8m\n-Xmx64m\n-XX:+UseSerialGC\n-XX:TieredStopAtLevel=1\n-XX:ActiveProcessorCount=1\n"
                        : LOW_FOOTPRINT_OPTIONS + "-Xmn128m\n-Xmx2g\n");
    }

    private static int computeTargetHeapMb(ModelDefinition model) {
        return 256 + model.switches().size() / 200;
    }

    private static int computeMaxHeapMb(ModelDefinition model) {
        return Math.max(2048, 2 * computeTargetHeapMb(model));
    }

    private static void writeOptions(Path configurationFile, String options) {
        FileAccess.writeAtomically(
                locate(configurationFile),
                (options + "-XX:+ExitOnOutOfMemoryError\n-XX:+PerfDisableSharedMem\n")
                        .getBytes(StandardCharsets.UTF_8));
    }
}
