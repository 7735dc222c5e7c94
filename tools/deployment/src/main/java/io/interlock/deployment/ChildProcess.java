package io.interlock.deployment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One {@code interlock} service in its own JVM. It exits when this JVM terminates. */
public final class ChildProcess {
    private static final String SUPERVISED_PROPERTY = "interlock.supervised";

    /** Makes a child JVM exit with its parent. */
    public static final String SUPERVISED_OPTION = "-D" + SUPERVISED_PROPERTY + "=true";

    private static final String MAIN_CLASS = "io.interlock.cli.Main";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(4);
    private static final int LOG_TAIL_LINE_COUNT = 15;

    private final ProcessBuilder builder;
    private final Path logFile;
    private volatile Process process;

    ChildProcess(String command, Path configurationFile, Path logFile, List<String> jvmOptions) {
        this.logFile = logFile;
        List<String> allJvmOptions = new ArrayList<>(jvmOptions);
        allJvmOptions.add("@" + JvmOptions.locate(configurationFile));
        allJvmOptions.add(SUPERVISED_OPTION);
        builder = createBuilder(allJvmOptions, command, "--config", configurationFile.toString())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        process = launchProcess();
    }

    /** Returns a builder of an {@code interlock} command on this JVM's class path, with its outputs merged. */
    public static ProcessBuilder createBuilder(List<String> jvmOptions, String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("--enable-native-access=ALL-UNNAMED");
        command.addAll(jvmOptions);
        command.add(MAIN_CLASS);
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    /** In a child JVM, exits when the parent's end of standard input closes. Does nothing in any other JVM. */
    public static void exitWithParent() {
        if (Boolean.getBoolean(SUPERVISED_PROPERTY)) {
            Thread.ofPlatform().name("parent-watcher").daemon().start(() -> {
                try {
                    System.in.readAllBytes();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                System.exit(0);
            });
        }
    }

    private Process launchProcess() {
        try {
            Files.createDirectories(logFile.toAbsolutePath().getParent());
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + builder.command() + ": " + e.getMessage(), e);
        }
    }

    public long getPid() {
        return process.pid();
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    public Path getLogFile() {
        return logFile;
    }

    /** Sends SIGKILL, and waits for the exit. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Sends SIGTERM, and SIGKILL after a timeout. The result completes on exit. */
    public CompletableFuture<?> stop() {
        Process stopping = process;
        stopping.toHandle().destroy();
        return stopping.onExit()
                .completeOnTimeout(stopping, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(ignored -> stopping.destroyForcibly().onExit());
    }

    /** Starts the process again with the same configuration, killing it first if it still runs. */
    public void restart() {
        kill();
        process = launchProcess();
    }

    String readLogTail() {
        try {
            List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\t"))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
