package io.interlock.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.deployment.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/** Runs the {@code interlock} command in a new JVM. */
public final class Cli {
    /** The exit code, with standard output and standard error merged. */
    public record Result(int exitCode, String output) {}

    private Cli() {}

    public static ProcessBuilder createProcessBuilder(Object... arguments) {
        return ChildProcess.createBuilder(
                List.of("-Xmx2g"), Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }

    public static Result runCommand(Object... arguments) {
        return runProcess(createProcessBuilder(arguments));
    }

    /** Asserts exit code 0, and returns the output. */
    public static String runSuccessfully(Object... arguments) {
        Result result = runCommand(arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    public static Result runProcess(ProcessBuilder builder) {
        try {
            Process process = builder.redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new Result(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
