package io.interlock.faultharness.cluster;

import static java.util.Objects.requireNonNull;

import io.interlock.deployment.ChildProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@code interlock} service that can be killed, paused, and given its own wall clock. */
public final class ServiceProcess {
    /** libfaketime reads the offset again once its cached value is more than one whole second old. */
    public static final long CLOCK_STEP_DELAY_MS = 2_000;

    private static final Optional<Path> FAKETIME_LIBRARY = Stream.of("x86_64", "aarch64")
            .map(architecture -> Path.of("/usr/lib", architecture + "-linux-gnu", "faketime", "libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();

    private final ProcessBuilder builder;
    private final Path clockOffsetFile;
    private volatile @Nullable Process process;

    ServiceProcess(String command, Path configurationFile, Path logFile, boolean hasOwnClock, List<String> jvmOptions) {
        String jvmOptionsFile = configurationFile.toString().replaceAll("json$", "jvm");
        builder = ChildProcess.createBuilder(
                        Stream.concat(
                                        jvmOptions.stream(),
                                        Stream.of("@" + jvmOptionsFile, ChildProcess.SUPERVISED_OPTION))
                                .toList(),
                        command,
                        "--config",
                        configurationFile.toString())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        clockOffsetFile = configurationFile.resolveSibling("clock-offset");
        if (hasOwnClock) {
            setClockOffset(0);
            builder.environment()
                    .putAll(Map.of(
                            "LD_PRELOAD", FAKETIME_LIBRARY.orElseThrow().toString(),
                            "FAKETIME_TIMESTAMP_FILE", clockOffsetFile.toString(),
                            "FAKETIME_CACHE_DURATION", "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                            // With the library's workaround for glibc, every timed wait of the JVM returns at once.
                            "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
        }
    }

    public static boolean isFaketimeInstalled() {
        return FAKETIME_LIBRARY.isPresent();
    }

    void prependClassPath(Path directory) {
        builder.environment()
                .merge("CLASSPATH", directory.toString(), (current, prefix) -> prefix + File.pathSeparator + current);
    }

    public void start() {
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGKILL, and waits for the exit. */
    public void kill() {
        endProcess(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM, and waits for the exit. */
    public void terminate() {
        endProcess(ProcessHandle::destroy);
    }

    private void endProcess(Consumer<ProcessHandle> signalSender) {
        Process current = process;
        if (current != null) {
            signalSender.accept(current.toHandle());
            current.onExit().join();
            process = null;
        }
    }

    public void pause() {
        sendSignal("STOP");
    }

    public void resume() {
        sendSignal("CONT");
    }

    private void sendSignal(String name) {
        try {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -" + name + " " + requireNonNull(process).pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the process has ended without {@link #kill} or {@link #terminate}. */
    public boolean hasCrashed() {
        Process current = process;
        return current != null && !current.isAlive();
    }

    /** Steps the wall clock of this process alone. Its monotonic clock is unaffected. */
    public void setClockOffset(long offsetSeconds) {
        try {
            Path temporaryFile = Files.writeString(
                    clockOffsetFile.resolveSibling("clock-offset.new"), "%+d\n".formatted(offsetSeconds));
            Files.move(temporaryFile, clockOffsetFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
