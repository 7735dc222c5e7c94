package io.interlock.server.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.ThreadUsage;
import io.interlock.replica.tracing.RecentRecords;
import io.interlock.replica.tracing.RequestTracer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Creates {@link ReplicaProfile}s, with the counters that Linux keeps for each thread; see proc(5). Thread-safe. */
public final class ProcessProfiler {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
    private static final Pattern THREAD_NUMBER = Pattern.compile("[-# 0-9]+$");

    /** The index of stime among the fields that follow the thread's name in its stat file. */
    private static final int KERNEL_TIME_INDEX = 12;

    private static final long MICROSECONDS_PER_CLOCK_TICK = 10_000;

    private final RequestTracer tracer;

    /** These keep the use of threads that have exited. */
    private final Map<String, ThreadUsage> totalsByName = new TreeMap<>();

    private Map<String, ThreadUsage> previousUsageByThreadId = Map.of();

    public ProcessProfiler(RequestTracer tracer) {
        this.tracer = tracer;
    }

    /** Reads three files for each thread, so it must not run on an event loop. */
    public synchronized ReplicaProfile createProfile(long cursor, boolean isLeader) {
        long uptimeUs = NANOSECONDS.toMicros(tracer.getUptimeNs());
        updateThreadTotals();
        RecentRecords.Page page = tracer.getRecords().readRecords(cursor);
        String status = readCounters(PROCESS_DIRECTORY.resolve("status"));
        return new ReplicaProfile(
                uptimeUs,
                page.cursor(),
                isLeader,
                page.traces(),
                page.spans(),
                List.copyOf(totalsByName.values()),
                parseCounter(status, "VmRSS") << 10,
                parseCounter(status, "VmHWM") << 10);
    }

    private void updateThreadTotals() {
        Map<String, ThreadUsage> usageByThreadId = new HashMap<>();
        File[] threads = PROCESS_DIRECTORY.resolve("task").toFile().listFiles();
        for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
            String stat = readCounters(thread.toPath().resolve("stat"));
            String[] schedule =
                    readCounters(thread.toPath().resolve("schedstat")).split(" ", -1);
            String io = readCounters(thread.toPath().resolve("io"));
            int nameEnd = stat.lastIndexOf(')');
            if (nameEnd < 0 || schedule.length < 2) {
                continue;
            }
            ThreadUsage usage = new ThreadUsage(
                    THREAD_NUMBER
                            .matcher(stat.substring(stat.indexOf('(') + 1, nameEnd))
                            .replaceFirst(""),
                    NANOSECONDS.toMicros(Long.parseLong(schedule[0])),
                    Long.parseLong(stat.substring(nameEnd + 2).split(" ", -1)[KERNEL_TIME_INDEX])
                            * MICROSECONDS_PER_CLOCK_TICK,
                    NANOSECONDS.toMicros(Long.parseLong(schedule[1])),
                    parseCounter(io, "read_bytes") + parseCounter(io, "write_bytes"));
            usageByThreadId.put(thread.getName(), usage);
            ThreadUsage previous = previousUsageByThreadId.get(thread.getName());
            totalsByName.merge(usage.name(), previous == null ? usage : usage.subtract(previous), ThreadUsage::add);
        }
        previousUsageByThreadId = usageByThreadId;
    }

    /** Returns an empty text if the thread has exited, or the system lacks {@code file}. */
    private static String readCounters(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            return "";
        }
    }

    private static long parseCounter(String text, String name) {
        Matcher matcher = Pattern.compile("\n" + name + ":\\s*(\\d+)").matcher(text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
