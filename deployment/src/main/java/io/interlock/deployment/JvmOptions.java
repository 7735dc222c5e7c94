package io.interlock.deployment;

import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.FileAccess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The JVM argument file {@code NAME.jvm} beside each configuration file {@code NAME.json}. The launcher reads it. */
final class JvmOptions {
    /** ZGC, because a collector pause must stay far below the leader timeout. Java 21 needs the generational flag. */
    private static final String LOW_PAUSE_OPTIONS =
            Runtime.version().feature() < 23 ? "-XX:+UseZGC\n-XX:+ZGenerational\n" : "-XX:+UseZGC\n";

    private static final int MAX_SMALL_PROCESS_STATIONS = 10;

    private JvmOptions() {}

    static Path locate(Path configurationFile) {
        return configurationFile.resolveSibling(
                configurationFile.getFileName().toString().replace(".json", ".jvm"));
    }

    static void writeForService(Path configurationFile, ModelDefinition model) {
        int targetHeapMb = 256 + model.switches().size() / 200;
        writeOptions(
                configurationFile,
                LOW_PAUSE_OPTIONS
                        + "-XX:SoftMaxHeapSize=%dm\n-Xmx%dm\n"
                                .formatted(targetHeapMb, Math.max(2048, 2 * targetHeapMb)));
    }

    static void writeForStations(Path configurationFile, int stationCount) {
        writeOptions(
                configurationFile,
                stationCount <= MAX_SMALL_PROCESS_STATIONS
                        ? "-Xms8m\n-Xmx64m\n-XX:+UseSerialGC\n-XX:TieredStopAtLevel=1\n-XX:ActiveProcessorCount=1\n"
                        : LOW_PAUSE_OPTIONS + "-XX:SoftMaxHeapSize=384m\n-Xmx2g\n");
    }

    private static void writeOptions(Path configurationFile, String options) {
        FileAccess.writeAtomically(
                locate(configurationFile),
                (options + "-XX:+ExitOnOutOfMemoryError\n-XX:+PerfDisableSharedMem\n")
                        .getBytes(StandardCharsets.UTF_8));
    }
}
