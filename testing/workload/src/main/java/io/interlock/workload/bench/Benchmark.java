package io.interlock.workload.bench;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import io.interlock.protocol.simulator.ControlMessages.Counters;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.bench.BenchReport.ProcessUsage;
import io.interlock.workload.bench.BenchReport.Rates;
import io.interlock.workload.bench.BenchReport.Safety;
import io.interlock.workload.operator.HardTraffic;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.TrafficSettings;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.profile.ClusterProfiler;
import io.interlock.workload.profile.TimeBreakdown;
import io.interlock.workload.profile.TimelineFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the workload once against a cluster with a simulated field, and reports what both observed. */
public final class Benchmark {
    private static final int MAX_LISTED_ACCIDENT_COUNT = 10;
    private static final int SAMPLE_PERIOD_SECONDS = 5;
    private static final long STATUS_TIMEOUT_MS = 2000;
    private static final long DRIVE_POLL_PERIOD_MS = 250;
    private static final long DRIVE_TIMEOUT_MS = 12_000;

    private final ClusterFile cluster;
    private final InterlockClient client;
    private final SimulatorClient simulator;
    private final Session session;
    private final Map<String, Long> processIds;
    private @Nullable ClusterControl control;
    private @Nullable TimelineFile timelineFile;

    private record Measurement(
            double seconds,
            double movementRate,
            double updateRate,
            List<ProcessUsage> processes,
            BenchReport.ReplicaLoad replicaLoad,
            BenchReport.@Nullable Consoles consoles) {}

    /** {@code processIds} names processes to measure besides the replicas and gateways of {@code cluster}. */
    public Benchmark(
            ClusterFile cluster, InterlockClient client, SimulatorClient simulator, Map<String, Long> processIds) {
        this.cluster = cluster;
        this.client = client;
        this.simulator = simulator;
        this.processIds = processIds;
        session = client.openSession(cluster.getToken("operator1"));
    }

    /** Enables restarts, and the faults that {@link LeaderFault.Kind#needsSites}. */
    public Benchmark withControl(@Nullable ClusterControl newControl) {
        control = newControl;
        return this;
    }

    /** The caller closes {@code newTimelineFile} after the run. */
    public Benchmark withTimeline(@Nullable TimelineFile newTimelineFile) {
        timelineFile = newTimelineFile;
        return this;
    }

    /** Blocks for the whole run. {@code exchangeListener} sees every exchange, on one thread. */
    public BenchReport runBenchmark(BenchSettings settings, Consumer<TimedExchange> exchangeListener)
            throws InterruptedException {
        if (!settings.leaderFaults().isEmpty()) {
            LeaderFaultInjector.requireLocalCluster(cluster);
        }
        try (ClusterProfiler profiler = new ClusterProfiler(cluster, timelineFile)) {
            return runWorkload(settings, profiler, exchangeListener.andThen(profiler::recordExchange));
        }
    }

    private BenchReport runWorkload(
            BenchSettings settings, ClusterProfiler profiler, Consumer<TimedExchange> exchangeListener)
            throws InterruptedException {
        ClientWarmUp.exerciseClient();
        long initialAccidentCount = simulator.getAccidents().count();
        GridSummary grid = prepareField(settings);
        ExchangeStatistics statistics = new ExchangeStatistics();
        Measurement measurement;
        try (Workload workload = new Workload(
                settings.workload(),
                settings.restoration(),
                settings.usesScadaProxy(),
                cluster,
                client,
                simulator,
                exchangeListener.andThen(statistics::recordExchange))) {
            measurement = measureWorkload(workload, settings, statistics, profiler);
        }
        TimeBreakdown breakdown = profiler.createBreakdown(session);
        List<ServiceStatus> statuses = collectReplicaStatuses();
        waitForDrives();
        Outcomes outcomes = statistics.summarizeOutcomes();
        return new BenchReport(
                settings,
                statuses.stream().mapToInt(ServiceStatus::stationCount).max().orElse(0),
                grid,
                statistics.summarizeLatencies(),
                computeRates(outcomes, measurement),
                outcomes,
                statistics.summarizeOpenings(),
                statuses.stream()
                        .mapToInt(ServiceStatus::outstandingPermitCount)
                        .max()
                        .orElse(0),
                measurement.replicaLoad(),
                statistics.summarizeEpisodes(),
                measurement.consoles(),
                assessSafety(initialAccidentCount, statuses),
                measurement.processes(),
                breakdown);
    }

    private @Nullable GridSummary prepareField(BenchSettings settings) {
        simulator.updateSettings(settings.field());
        if (settings.restoration() != null) {
            // A storm is relative to the normal state.
            simulator.applyScenario(new ScenarioRequest(Scenario.NORMAL, null));
        }
        GridSummary grid = null;
        for (var scenario : settings.scenarios()) {
            grid = simulator.applyScenario(
                    new ScenarioRequest(scenario, settings.workload().seed()));
        }
        return grid;
    }

    private Measurement measureWorkload(
            Workload workload, BenchSettings settings, ExchangeStatistics statistics, ClusterProfiler profiler)
            throws InterruptedException {
        HardTraffic traffic = workload.prepareTraffic(settings.traffic());
        try (ReplicaSampler sampler = new ReplicaSampler(cluster, session);
                TimedEvents events = new TimedEvents(
                        settings, cluster, control, traffic, workload.getModel(), statistics.getEpisodes())) {
            // The first sample loads classes here and in the replicas, and the set-up leaves garbage. Neither may
            // pause the measurement.
            collectReplicaStatuses();
            CompletableFuture.allOf(sampler.readMetrics(), profiler.pollReplicas())
                    .join();
            System.gc();
            workload.start();
            traffic.start();
            try (ConsoleTraffic consoles = settings.traffic().hasKind(TrafficSettings.Kind.CONSOLES)
                    ? new ConsoleTraffic(
                            cluster, workload.getModel(), settings.traffic().consoleCount(), settings.workload())
                    : null) {
                long warmUpEndNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(settings.warmUpSeconds());
                while (System.nanoTime() - warmUpEndNs < 0) {
                    TimeUnit.NANOSECONDS.sleep(Math.min(warmUpEndNs - System.nanoTime(), TimeUnit.SECONDS.toNanos(1)));
                    profiler.pollReplicas().join();
                }
                return measureInterval(settings.durationSeconds(), statistics, sampler, profiler, events, consoles);
            }
        }
    }

    private Measurement measureInterval(
            int durationSeconds,
            ExchangeStatistics statistics,
            ReplicaSampler sampler,
            ClusterProfiler profiler,
            TimedEvents events,
            @Nullable ConsoleTraffic consoles)
            throws InterruptedException {
        sampler.takeSample().join();
        sampler.resetElectionCauses();
        ProcessMonitor monitor = new ProcessMonitor(cluster, processIds);
        Counters initialCounters = simulator.getCounters();
        long startTimeNs = System.nanoTime();
        statistics.startMeasurement(startTimeNs);
        profiler.startMeasurement(startTimeNs);
        if (consoles != null) {
            consoles.startMeasurement(startTimeNs);
        }
        CompletableFuture<?> sample = CompletableFuture.allOf();
        for (int second = 0; second < durationSeconds || events.hasRunningEvent(); second++) {
            CompletableFuture<?> poll = profiler.pollReplicas();
            if (events.hasLeaderKill(second)) {
                CompletableFuture.allOf(poll, sampler.readMetrics()).join();
            } else if (second > 0 && second % SAMPLE_PERIOD_SECONDS == 0 && sample.isDone()) {
                sample = sampler.takeSample();
            }
            events.startEvents(second);
            TimeUnit.NANOSECONDS.sleep(startTimeNs + TimeUnit.SECONDS.toNanos(second + 1L) - System.nanoTime());
        }
        CompletableFuture.allOf(sampler.takeSample(), profiler.pollReplicas()).join();
        profiler.endMeasurement();
        List<ProcessUsage> processes = monitor.measureProcesses();
        Counters counters = simulator.getCounters();
        double fieldSeconds = (counters.timeNs() - initialCounters.timeNs()) / 1e9;
        BenchReport.Consoles consoleResults = consoles == null ? null : consoles.endMeasurement();
        return new Measurement(
                (System.nanoTime() - startTimeNs) / 1e9,
                (counters.executedCommandCount() - initialCounters.executedCommandCount()) / fieldSeconds,
                (counters.sentUpdateCount() - initialCounters.sentUpdateCount()) / fieldSeconds,
                processes,
                sampler.summarizeSamples(),
                consoleResults);
    }

    /** A device that is still in travel can cause an accident at its end position. */
    private void waitForDrives() throws InterruptedException {
        long waitedMs = 0;
        do {
            Thread.sleep(DRIVE_POLL_PERIOD_MS);
            waitedMs += DRIVE_POLL_PERIOD_MS;
        } while (waitedMs < DRIVE_TIMEOUT_MS && simulator.getCounters().operatingDeviceCount() > 0);
    }

    private List<ServiceStatus> collectReplicaStatuses() {
        List<ServiceStatus> statuses = new ArrayList<>();
        for (String url : cluster.getReplicaUrls()) {
            ClientSettings settings = ClientSettings.of(cluster).withUrls(List.of(url));
            try (InterlockClient replicaClient = InterlockClient.connect(settings.withTimeoutMs(STATUS_TIMEOUT_MS))) {
                replicaClient
                        .openSession(cluster.getToken("operator1"))
                        .getStatus()
                        .handle((status, error) -> Optional.ofNullable(status))
                        .join()
                        .ifPresent(statuses::add);
            }
        }
        return statuses;
    }

    private Safety assessSafety(long initialAccidentCount, List<ServiceStatus> statuses) {
        Accidents accidents = simulator.getAccidents();
        long accidentCount = accidents.count() - initialAccidentCount;
        List<Accident> accidentsOfRun = accidents.latest().reversed().stream()
                .limit(Math.max(0, accidentCount))
                .toList();
        long tripAccidentCount =
                accidentsOfRun.stream().filter(Accident::isCausedByLaterTrip).count();
        List<Accident> latest = accidentsOfRun.stream()
                .sorted(Comparator.comparing(Accident::isCausedByLaterTrip))
                .limit(MAX_LISTED_ACCIDENT_COUNT)
                .toList();
        long mismatchCount = statuses.stream()
                .mapToLong(ServiceStatus::verificationMismatchCount)
                .sum();
        return new Safety(accidentCount - tripAccidentCount, tripAccidentCount, latest, mismatchCount, statuses.size());
    }

    private static Rates computeRates(Outcomes outcomes, Measurement measurement) {
        long commandCount = outcomes.permittedCount() + outcomes.refusedCount();
        long decisionCount = commandCount + outcomes.dispatchedCount() + outcomes.voidedCount();
        double seconds = measurement.seconds();
        return new Rates(
                commandCount / seconds, decisionCount / seconds, measurement.movementRate(), measurement.updateRate());
    }
}
