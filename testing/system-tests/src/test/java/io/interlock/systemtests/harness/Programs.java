package io.interlock.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the external programs that tests drive. */
public final class Programs {
    private Programs() {}

    /** Returns the path of {@code name}. If it is not on PATH, the test is skipped, or fails if CI is true. */
    public static Path requireProgram(String name) {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent() || Boolean.parseBoolean(System.getenv("CI")), name + " is not installed");
        return program.orElseThrow(() -> new AssertionError(name + " is not installed"));
    }
}
