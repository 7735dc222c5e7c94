package io.interlock.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the threads for which no command waits. It needs Linux. The JVM's own options would also
 * slow the first compiler tier, and print a warning unless the user is root. See journal/thread-priorities.md.
 */
public final class ThreadPriorities {
    /**
     * The niceness for each prefix of a thread's name. 10 leaves a thread a tenth of a contended core, and 5 a quarter, so that
     * it does not hold a lock for long.
     */
    private static final Map<String, Integer> NICENESS_BY_PREFIX = Map.of(
            "C2 Compiler", 10,
            "model", 5,
            "index-preparer", 10,
            "network-layout", 10,
            "archive-scrub", 10,
            "download", 10,
            "query", 5,
            "event-hub", 5);

    private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);

    private final Set<File> knownThreads = new HashSet<>();

    private ThreadPriorities() {}

    /** Returns at once. A thread that starts later keeps its priority for up to {@link #SCAN_INTERVAL}. */
    public static void lowerInBackground() {
        Thread.ofPlatform().name("priorities").daemon().start(new ThreadPriorities()::runScans);
    }

    private void runScans() {
        try {
            while (true) {
                reniceNewThreads();
                Thread.sleep(SCAN_INTERVAL);
            }
        } catch (IOException | InterruptedException e) {
            LoggerFactory.getLogger(ThreadPriorities.class)
                    .info("All threads keep their priority, so background work can delay commands: {}", e.toString());
        }
    }

    private void reniceNewThreads() throws IOException {
        Set<File> threads = Set.of(Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0]));
        knownThreads.retainAll(threads);
        Map<Integer, List<String>> threadIdsByNiceness = new HashMap<>();
        for (File thread : threads) {
            if (knownThreads.add(thread)) {
                String name = readThreadName(thread);
                NICENESS_BY_PREFIX.forEach((prefix, niceness) -> {
                    if (name.startsWith(prefix)) {
                        threadIdsByNiceness
                                .computeIfAbsent(niceness, key -> new ArrayList<>())
                                .add(thread.getName());
                    }
                });
            }
        }
        for (Map.Entry<Integer, List<String>> entry : threadIdsByNiceness.entrySet()) {
            List<String> command =
                    new ArrayList<>(List.of("renice", "-n", entry.getKey().toString(), "-p"));
            command.addAll(entry.getValue());
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        }
    }

    private static String readThreadName(File thread) {
        try {
            return Files.readString(thread.toPath().resolve("comm"));
        } catch (IOException threadEnded) {
            return "";
        }
    }
}
