package io.interlock.deployment;

import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.Deployment.Host;
import io.interlock.protocol.codec.FileAccess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The JVM argument file {@code NAME.jvm} beside each configuration file {@code NAME.json}. The launcher reads it. The
 * alternatives are compared in journal/jvm-options.md.
 */
final class JvmOptions {
    /**
     * Pauses stay short because the young generation is small and its survivors, mostly log entries, are copied only
     * twice. Huge pages save CPU time, and let the kernel close the sockets of a killed leader sooner. Unloading
     * classes and compiled code took 10 to 50 ms of each remark pause, and a service loads no class that it could unload.
     * Without that unloading, G1 makes a full collection whenever the classes outgrow MetaspaceSize, so it holds them all.
     */
    private static final String COLLECTOR_OPTIONS = """
            -XX:+UseG1GC
            -XX:ParallelGCThreads=4
            -XX:MaxTenuringThreshold=1
            -XX:MaxGCPauseMillis=10
            -XX:GCTimeRatio=4
            -XX:+ExplicitGCInvokesConcurrent
            -XX:-ClassUnloadingWithConcurrentMark
            -XX:MetaspaceSize=256m
            -XX:+UseTransparentHugePages
            """;

    /**
     * Copying the survivors is most of a pause. They outlive the next pause too, so they are promoted at once, by as many threads
     * as such a replica has cores. Old regions are reclaimed in more and shorter pauses, and only when they are mostly garbage.
     */
    private static final String LARGE_MODEL_COLLECTOR_OPTIONS = """
            -XX:ParallelGCThreads=8
            -XX:ConcGCThreads=1
            -XX:MaxTenuringThreshold=0
            -XX:+UnlockExperimentalVMOptions
            -XX:G1MixedGCCountTarget=24
            -XX:G1MixedGCLiveThresholdPercent=65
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

    /**
     * The optimizing compiler otherwise omits each branch that has not run. A follower that becomes the leader then discards
     * compiled code all over, just when it has a backlog. Checks take a tenth longer. See journal/reserve-capacity.md.
     */
    private static final String NO_SPECULATION_OPTIONS = """
            -XX:PerMethodTrapLimit=0
            -XX:PerBytecodeTrapLimit=0
            """;

    /**
     * With C1's default inlining limits, a restarted replica interprets for seconds behind the queue of the one C1
     * thread. The threads exist from the start, so that none inherits a lower priority from {@link ThreadPriorities}.
     */
    private static final String COMPILER_OPTIONS = """
            -XX:-UseDynamicNumberOfCompilerThreads
            -XX:C1MaxInlineSize=12
            -XX:C1MaxInlineLevel=3
            """;

    /** Saves the optimizing compiler about 15 s of CPU time, and costs a leader a fifth of its capacity. */
    private static final String LOW_INLINING_OPTIONS = """
            -XX:InlineSmallCode=500
            -XX:FreqInlineSize=70
            -XX:MaxRecursiveInlineLevel=0
            -XX:MaxInlineLevel=6
            """;

    /**
     * G1 touches new pages within a pause of up to 700 ms, so the heap is not resized after marking, which starts at a
     * fixed occupancy. It can still grow if it fills up or collects often, but only by the regions that it needs.
     */
    private static final String FIXED_HEAP_OPTIONS = """
            -XX:+AlwaysPreTouch
            -XX:MinHeapFreeRatio=0
            -XX:MaxHeapFreeRatio=100
            -XX:-G1UseAdaptiveIHOP
            -XX:InitiatingHeapOccupancyPercent=50
            -XX:+UnlockExperimentalVMOptions
            -XX:G1ExpandByPercentOfAvailable=0
            """;

    /** Returns the optimizing compiler's temporary memory to the operating system. */
    private static final String TRIM_OPTION =
            Runtime.version().feature() < 22 ? "" : "-XX:TrimNativeHeapInterval=15000\n";

    private static final int MIN_COMPILER_THREADS = 2;
    private static final int MAX_COMPILER_THREADS = 12;

    private static final int MAX_YOUNG_GENERATION_MB = 256;

    /** With half of this, pauses take a fifth of the time of a saturated leader. See journal/capacity.md. */
    private static final int SMALL_MODEL_YOUNG_GENERATION_MB = 190;

    /**
     * A model survives while it is compiled, so a pause copies most of a young generation that the model can fill. With
     * twice this size, that pause costs the leadership. With half, pauses take 6% of the time. See journal/time-breakdown.md.
     */
    private static final int LARGE_MODEL_YOUNG_GENERATION_MB = 128;

    private static final int SMALL_MODEL_HEAP_RESERVE_MB = 128;

    private static final int MAX_SMALL_PROCESS_STATIONS = 10;

    private JvmOptions() {}

    static Path locate(Path configurationFile) {
        return configurationFile.resolveSibling(
                configurationFile.getFileName().toString().replace(".json", ".jvm"));
    }

    static void writeForReplica(Path configurationFile, Deployment deployment, ModelDefinition model) {
        int targetHeapMb = computeTargetHeapMb(model);
        int heapMb = targetHeapMb + computeHeapReserveMb(model);
        int youngGenerationMb = ClusterInitializer.isLargeModel(model)
                ? LARGE_MODEL_YOUNG_GENERATION_MB
                : Math.min(targetHeapMb / 2, SMALL_MODEL_YOUNG_GENERATION_MB);
        writeOptions(
                configurationFile,
                COLLECTOR_OPTIONS
                        + (ClusterInitializer.isLargeModel(model) ? LARGE_MODEL_COLLECTOR_OPTIONS : "")
                        + EARLY_COMPILATION_OPTIONS
                        + NO_SPECULATION_OPTIONS
                        + COMPILER_OPTIONS
                        + (countCompilerThreads(deployment).equals(Optional.of(MIN_COMPILER_THREADS))
                                ? LOW_INLINING_OPTIONS
                                : "")
                        + formatCompilerThreadOption(deployment)
                        + TRIM_OPTION
                        + formatHeapOptions(youngGenerationMb, heapMb)
                        + FIXED_HEAP_OPTIONS
                        + "-Xms%dm\n".formatted(heapMb));
    }

    /** Its heap holds the recent entries, whatever the model. */
    static void writeForLogOnlyVoter(Path configurationFile, Deployment deployment) {
        writeOptions(
                configurationFile,
                COLLECTOR_OPTIONS + COMPILER_OPTIONS + LOW_INLINING_OPTIONS + formatCompilerThreadOption(deployment)
                        + "-Xmn32m\n-Xms256m\n-Xmx768m\n");
    }

    static void writeForService(Path configurationFile, Deployment deployment, ModelDefinition model) {
        int heapMb = computeTargetHeapMb(model);
        writeOptions(
                configurationFile,
                COLLECTOR_OPTIONS
                        + COMPILER_OPTIONS
                        + LOW_INLINING_OPTIONS
                        + formatCompilerThreadOption(deployment)
                        + formatHeapOptions(heapMb / 6, heapMb)
                        + "-Xms%dm\n".formatted(heapMb / 2));
    }

    static void writeForStations(Path configurationFile, int stationCount) {
        writeOptions(
                configurationFile,
                stationCount <= MAX_SMALL_PROCESS_STATIONS
                        ? "-Xms8m\n-Xmx64m\n-XX:+UseSerialGC\n-XX:TieredStopAtLevel=1\n-XX:ActiveProcessorCount=1\n"
                        : COLLECTOR_OPTIONS + "-Xmn128m\n-Xms384m\n-Xmx2g\n");
    }

    private static String formatCompilerThreadOption(Deployment deployment) {
        return countCompilerThreads(deployment)
                .map(count -> "-XX:CICompilerCount=%d\n".formatted(count))
                .orElse("");
    }

    /** Each JVM sizes its compiler for the whole machine, so a cluster on one machine would starve its own threads. */
    private static Optional<Integer> countCompilerThreads(Deployment deployment) {
        List<Host> hosts = Stream.concat(deployment.replicas().stream(), deployment.gateways().stream())
                .toList();
        int compilerThreadCount = Runtime.getRuntime().availableProcessors() / (2 * hosts.size());
        return hosts.stream().allMatch(Host::isLoopback)
                ? Optional.of(Math.clamp(compilerThreadCount, MIN_COMPILER_THREADS, MAX_COMPILER_THREADS))
                : Optional.empty();
    }

    /** Holds the models of successive updates. Without it, the heap grows in long pauses, or G1 marks continuously. */
    private static int computeHeapReserveMb(ModelDefinition model) {
        int switchCount = model.switches().size();
        return Math.max(Math.min(switchCount / 300, SMALL_MODEL_HEAP_RESERVE_MB), switchCount / 600);
    }

    private static int computeTargetHeapMb(ModelDefinition model) {
        return 192 + model.switches().size() / 200;
    }

    private static String formatHeapOptions(int youngGenerationMb, int targetHeapMb) {
        return "-Xmn%dm\n-Xmx%dm\n"
                .formatted(Math.min(youngGenerationMb, MAX_YOUNG_GENERATION_MB), Math.max(2048, 2 * targetHeapMb));
    }

    private static void writeOptions(Path configurationFile, String options) {
        FileAccess.writeAtomically(
                locate(configurationFile),
                (options + "-XX:+ExitOnOutOfMemoryError\n-XX:+PerfDisableSharedMem\n")
                        .getBytes(StandardCharsets.UTF_8));
    }
}
