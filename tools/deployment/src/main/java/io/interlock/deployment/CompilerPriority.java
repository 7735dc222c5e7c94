package io.interlock.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the optimizing compiler, which otherwise takes half of a service's CPU time in its
 * first minute. The JVM's own option would also slow the first compiler tier. See journal/cold-start.md.
 */
public final class CompilerPriority {
    /** Leaves the compiler a tenth of a contended core, so that it does not hold a lock of the JVM for long. */
    private static final int NICENESS = 10;

    private CompilerPriority() {}

    /** Returns at once. It needs Linux, and misses the threads that a JVM with dynamic compiler threads starts later. */
    public static void lowerInBackground() {
        Thread.ofPlatform().name("start-up").daemon().start(() -> {
            try {
                reniceThreads();
            } catch (IOException e) {
                LoggerFactory.getLogger(CompilerPriority.class)
                        .info("The compiler keeps its priority, so the start is slower: {}", e.toString());
            }
        });
    }

    private static void reniceThreads() throws IOException {
        List<String> threadIds = new ArrayList<>();
        for (File task : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            if (isCompilerThread(task)) {
                threadIds.add(task.getName());
            }
        }
        if (!threadIds.isEmpty()) {
            List<String> command = new ArrayList<>(List.of("renice", "-n", Integer.toString(NICENESS), "-p"));
            command.addAll(threadIds);
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        }
    }

    private static boolean isCompilerThread(File task) {
        try {
            return Files.readString(task.toPath().resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException threadEnded) {
            return false;
        }
    }
}
