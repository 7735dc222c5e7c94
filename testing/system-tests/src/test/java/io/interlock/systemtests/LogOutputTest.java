package io.interlock.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.cli.logging.LogQueue;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shipped logging configuration. A write to standard error blocks while the disk behind it stalls. */
@Isolated
class LogOutputTest {
    private static final String MESSAGE = "A line of LogOutputTest";

    @Test
    void dropsAndCountsLinesInsteadOfBlockingWhileStandardErrorStalls() {
        Logger logger = LoggerFactory.getLogger(LogOutputTest.class);
        CompletableFuture<Void> stallStart = new CompletableFuture<>();
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        CompletableFuture<Void> lastLine = new CompletableFuture<>();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream original = System.err;
        LogQueue.flush();
        System.setErr(new PrintStream(output, true, UTF_8) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                stallStart.complete(null);
                stallEnd.join();
                super.write(bytes, offset, length);
                if (new String(bytes, offset, length, UTF_8).contains(MESSAGE + " 1000")) {
                    lastLine.complete(null);
                }
            }
        });
        try {
            CompletableFuture<Void> logging = CompletableFuture.runAsync(() -> {
                logger.error(MESSAGE);
                stallStart.join();
                IntStream.range(0, LogQueue.CAPACITY + 100).forEach(index -> logger.error("{} {}", MESSAGE, index));
                LogQueue.flush();
            });
            assertThat(logging).succeedsWithin(Duration.ofMinutes(1));
            stallEnd.complete(null);
            assertThat(lastLine).succeedsWithin(Duration.ofMinutes(1));

            assertThat(output.toString(UTF_8)).containsPattern("Dropped \\d{3,} log lines");
        } finally {
            stallEnd.complete(null);
            LogQueue.flush();
            System.setErr(original);
        }
    }
}
