package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import io.interlock.workload.bench.BenchReport.ProcessUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Measures the processes of a cluster on this Linux host from its construction on. Other processes are left out. */
final class ProcessMonitor {
    private final long startTimeNs = System.nanoTime();
    private final Map<String, MonitoredProcess> processes = new LinkedHashMap<>();

    private record MonitoredProcess(String id, ProcessHandle handle, long initialCpuTimeNs) {}

    ProcessMonitor(ClusterFile cluster, Map<String, Long> otherProcessIds) {
        if (isOnThisHost(cluster)) {
            cluster.replicas().forEach(replica -> addProcess(replica.id(), replica.pid()));
            cluster.gateways().forEach(gateway -> addProcess(gateway.id(), gateway.pid()));
        }
        otherProcessIds.forEach(this::addProcess);
    }

    static boolean isOnThisHost(ClusterFile cluster) {
        return cluster.getReplicaUrls().stream().allMatch(url -> url.contains("://127."));
    }

    List<ProcessUsage> measureProcesses() {
        return processes.values().stream()
                .flatMap(process -> measureProcess(process).stream())
                .toList();
    }

    private void addProcess(String id, long pid) {
        ProcessHandle.of(pid)
                .ifPresent(handle -> processes.put(id, new MonitoredProcess(id, handle, getCpuTimeNs(handle))));
    }

    private Optional<ProcessUsage> measureProcess(MonitoredProcess process) {
        try {
            List<String> status = Files.readAllLines(
                    Path.of("/proc", String.valueOf(process.handle().pid()), "status"));
            double cores = (double) (getCpuTimeNs(process.handle()) - process.initialCpuTimeNs())
                    / (System.nanoTime() - startTimeNs);
            return Optional.of(
                    new ProcessUsage(process.id(), parseMiB(status, "VmRSS:"), parseMiB(status, "VmHWM:"), cores));
        } catch (IOException exitedOrNotLinux) {
            return Optional.empty();
        }
    }

    private static long getCpuTimeNs(ProcessHandle handle) {
        return handle.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    private static long parseMiB(List<String> status, String key) {
        return status.stream()
                .filter(line -> line.startsWith(key))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                .sum();
    }
}
