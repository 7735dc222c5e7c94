package io.interlock.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.KnownBugs;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

/** The shipped logging configuration. A write to standard error blocks while the disk behind it stalls. */
@Isolated
class LogOutputTest {
    private static final String MESSAGE = "A line of LogOutputTest";

    @Test
    void writesALogLineOnTheThreadThatLogsIt() throws Exception {
        CompletableFuture<Thread> writer = new CompletableFuture<>();
        PrintStream original = System.err;
        System.setErr(new PrintStream(new ByteArrayOutputStream(), true, UTF_8) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (new String(bytes, offset, length, UTF_8).contains(MESSAGE)) {
                    writer.complete(Thread.currentThread());
                }
            }
        });
        try {
            LoggerFactory.getLogger(LogOutputTest.class).error(MESSAGE);
            Thread writingThread = writer.get(1, TimeUnit.MINUTES);

            KnownBugs.expectFailure(
                    "known bug 20", () -> assertThat(writingThread).isNotSameAs(Thread.currentThread()));
        } finally {
            System.setErr(original);
        }
    }
}
