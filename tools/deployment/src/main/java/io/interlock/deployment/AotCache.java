package io.interlock.deployment;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JDK ahead-of-time cache (JEP 483) with the linked classes of all services. It is only
 * valid for the JDK and the jars that created it, and nothing but speed depends on it. See journal/aot-cache.md.
 */
public record AotCache(Path file) {
    /** The subcommand whose execution the cache records. */
    public static final String TRAINING_COMMAND = "train-aot-cache";

    /** The launcher sets this to a file name that it derives from the JDK and the jars. */
    private static final String FILE_PROPERTY = "interlock.aotCache";

    private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
    private static final int MIN_JAVA_VERSION = 25;
    private static final long BACKGROUND_DELAY_SECONDS = 15;
    private static final long STEP_TIMEOUT_MINUTES = 20;

    /**
     * Cached adapters are machine code, which would fail if the machine is moved to another processor model. Cached
     * method profiles queue thousands of compilations at the start, and the JVM scans that queue for each of them.
     */
    private static final List<String> CREATION_OPTIONS = List.of(
            "-XX:+UseG1GC",
            "-Xmx512m",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTAdapterCaching",
            "-XX:-AOTRecordTraining",
            ChildProcess.SUPERVISED_OPTION);

    /** Returns the cache that the launcher has chosen for this process. Its file may not exist yet. */
    public static Optional<AotCache> findConfigured() {
        return Optional.ofNullable(System.getProperty(FILE_PROPERTY))
                .map(Path::of)
                .map(AotCache::new);
    }

    /** Returns the options with which a JVM on this class path uses the file, if it exists. */
    public List<String> listJvmOptions() {
        return Files.exists(file) ? List.of("-XX:AOTCache=" + file) : List.of();
    }

    /** Creates the file after a delay, which leaves the processors and the disk to the start of a service. */
    public void createInBackground() {
        CompletableFuture.delayedExecutor(
                        BACKGROUND_DELAY_SECONDS,
                        SECONDS,
                        Thread.ofPlatform().name("aot-cache").daemon()::start)
                .execute(this::createIfMissing);
    }

    /** Blocks for tens of seconds, unless another process is creating the file. A failure is only logged. */
    public void createIfMissing() {
        if (Files.exists(file) || !isSupported()) {
            return;
        }
        try (FileChannel lock = FileChannel.open(
                file.resolveSibling("aot.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() != null && !Files.exists(file)) {
                createFile(file.resolveSibling("aot-training").toAbsolutePath());
                LOGGER.info("Created the AOT cache {}", file);
            }
        } catch (IOException | UncheckedIOException | InvalidInputException e) {
            LOGGER.warn("Cannot create the AOT cache {}, so services start more slowly: {}", file, e.toString());
        }
    }

    private static boolean isSupported() {
        return Runtime.version().feature() >= MIN_JAVA_VERSION
                && Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                        .allMatch(entry -> Files.isRegularFile(Path.of(entry)));
    }

    private void createFile(Path workDirectory) throws IOException {
        FileAccess.deleteRecursively(Files.createDirectories(workDirectory));
        Path newFile = Files.createDirectory(workDirectory).resolve("cache");
        String configuration = "-XX:AOTConfiguration=" + workDirectory.resolve("configuration");
        runStep(workDirectory, "-XX:AOTMode=record", configuration);
        runStep(workDirectory, "-XX:AOTMode=create", configuration, "-XX:AOTCache=" + newFile);
        // The launcher compares this checksum, because a JVM fails to start on a damaged heap region in the file.
        runProcess(
                "cksum",
                new ProcessBuilder("cksum").redirectInput(newFile.toFile()).redirectOutput(new File(file + ".cksum")));
        FileAccess.syncPath(newFile);
        Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileAccess.deleteRecursively(workDirectory);
    }

    private static void runStep(Path workDirectory, String... stepOptions) throws IOException {
        Path logFile = workDirectory.resolve("output.log");
        ProcessBuilder builder = ChildProcess.createBuilder(
                        Stream.concat(CREATION_OPTIONS.stream(), Stream.of(stepOptions))
                                .toList(),
                        TRAINING_COMMAND,
                        workDirectory.resolve("cluster").toString())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.command().addAll(0, List.of("nice", "-n", "19"));
        // The service's own options may name a port or a file that only one process can use.
        builder.environment().keySet().removeAll(List.of("JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS"));
        runProcess("java " + stepOptions[0] + ", whose output is in " + logFile + ",", builder);
    }

    private static void runProcess(String description, ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        process.onExit()
                .completeOnTimeout(process, STEP_TIMEOUT_MINUTES, MINUTES)
                .join();
        int exitStatus = process.destroyForcibly().onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new IOException(description + " exited with status " + exitStatus);
        }
    }
}
