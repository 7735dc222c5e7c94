package io.interlock.faultharness;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.faultharness.checker.Promise;
import io.interlock.faultharness.injection.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A bug that is compiled into a copy of one source file of the service, and the promise that it must break. */
enum PlantedBug {
    NO_CONFLICT_CHECK(
            "decision/kernel",
            "NetworkState",
            "public final void putOutstanding\\(.*\\{",
            "$0 if (true) return;",
            Fault.DROP_STATION_LINKS,
            Promise.SAFE_PERMITS),
    AGE_FROM_ARRIVAL(
            "service/gateway",
            "ProbeWindow",
            "probeId % CAPACITY",
            "lastSentId % CAPACITY",
            Fault.LAG_STATIONS,
            Promise.FRESH_READINGS),
    REPLY_BEFORE_COMMIT(
            "service/replica",
            "AppendPipeline",
            "lastBatch == null",
            "true",
            Fault.PARTITION_MINORITY,
            Promise.DURABLE_DECISIONS);

    final Fault trigger;
    final Promise brokenPromise;
    private final String module;
    private final String className;
    private final String pattern;
    private final String replacement;

    PlantedBug(
            String module, String className, String pattern, String replacement, Fault trigger, Promise brokenPromise) {
        this.module = module;
        this.className = className;
        this.pattern = pattern;
        this.replacement = replacement;
        this.trigger = trigger;
        this.brokenPromise = brokenPromise;
    }

    /** Writes the patched class to {@code outputDirectory}. */
    void compilePatch(Path outputDirectory) throws IOException {
        String fileName = className + ".java";
        String source;
        try (Stream<Path> files = Files.walk(Path.of("../..", module, "src/main/java"))) {
            source = Files.readString(
                    files.filter(file -> file.endsWith(fileName)).findFirst().orElseThrow());
        }
        assertThat(source).as("the code that %s replaces", this).containsPattern(pattern);
        Path patchedFile = Files.writeString(
                Files.createDirectories(outputDirectory).resolve(fileName), source.replaceFirst(pattern, replacement));
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        "-proc:none",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "-d",
                        outputDirectory.toString(),
                        patchedFile.toString());
        assertThat(exitCode).isZero();
    }
}
