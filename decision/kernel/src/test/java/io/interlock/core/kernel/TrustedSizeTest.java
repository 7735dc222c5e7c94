package io.interlock.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A bug in any line of this module can cause a wrong permit. Who raises the limit also updates docs/safety.md. */
class TrustedSizeTest {
    private static final int MAX_LINE_COUNT = 5_770;
    private static final Pattern UNCOUNTED_LINE = Pattern.compile("\\s*($|import |package |/\\*|\\*|//)");

    @Test
    void kernelStaysWithinItsLineLimit() throws IOException {
        long lineCount = 0;
        try (Stream<Path> paths = Files.walk(Path.of("src/main/java"))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                lineCount += Files.readAllLines(file).stream()
                        .filter(line -> !UNCOUNTED_LINE.matcher(line).lookingAt())
                        .count();
            }
        }

        assertThat(lineCount).isPositive().isLessThanOrEqualTo(MAX_LINE_COUNT);
    }
}
