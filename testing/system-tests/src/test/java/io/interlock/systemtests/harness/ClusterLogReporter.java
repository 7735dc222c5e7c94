package io.interlock.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Adds the last elections and warnings of a cluster to the message of a failed test, because the logs are deleted with
 * its temporary directory. A JVM runs one cluster at a time.
 */
public final class ClusterLogReporter implements TestExecutionExceptionHandler {
    private static final Pattern EVENT = Pattern.compile(" (WARN|ERROR) |Leading term|lost the leader");
    private static final int MAX_EVENT_COUNT = 12;

    private static volatile Path logDirectory;

    public static void setClusterDirectory(Path directory) {
        logDirectory = directory.resolve("logs");
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable error) throws Throwable {
        File[] logFiles = logDirectory == null ? null : logDirectory.toFile().listFiles();
        if (logFiles == null || error instanceof TestAbortedException) {
            throw error;
        }
        throw new AssertionError(
                "%s%nThe cluster's last events before %s:%n%s"
                        .formatted(error, Instant.now(), String.join("\n", readLastEvents(logFiles))),
                error);
    }

    private static List<String> readLastEvents(File[] logFiles) throws IOException {
        List<String> events = new ArrayList<>();
        for (File file : logFiles) {
            new String(Files.readAllBytes(file.toPath()), UTF_8)
                    .lines()
                    .filter(EVENT.asPredicate())
                    .forEach(line -> events.add(line.strip() + " (" + file.getName() + ")"));
        }
        // Each line starts with its time.
        Collections.sort(events);
        return events.subList(Math.max(0, events.size() - MAX_EVENT_COUNT), events.size());
    }
}
