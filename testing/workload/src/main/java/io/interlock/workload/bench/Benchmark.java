package io.interlock.workload.bench;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import io.interlock.protocol.simulator.ControlMessages.Counters;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.bench.BenchReport.ProcessUsage;
import io.interlock.workload.bench.BenchReport.Rates;
import io.interlock.workload.bench.BenchReport.Safety;
import io.interlock.workload.operator.Exchange;
import io.interlock.workload.operator.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the workload once against a cluster with a simulated field, and reports what both observed. */
public final class Benchmark {
    private static final int MAX_LISTED_ACCIDENT_COUNT = 10;
    private static final long STATUS_TIMEOUT_MS = 2000;
    private static final long DRIVE_POLL_PERIOD_MS = 250;
    private static final long DRIVE_TIMEOUT_MS = 12_000;

    private final ClusterFile cluster;
    private final InterlockClient client;
    private final SimulatorClient simulator;
    private final Map<String, Long> processIds;

    private record Measurement(double seconds, double movementRate, double updateRate, List<ProcessUsage> processes) {}

    /** {@code processIds} names processes to measure besides the replicas and gateways of {@code cluster}. */
    public Benchmark(
            ClusterFile cluster, InterlockClient client, SimulatorClient simulator, Map<String, Long> processIds) {
        this.cluster = cluster;
        this.client = client;
        this.simulator = simulator;
        this.processIds = processIds;
    }

    /** Blocks for the whole run. {@code exchangeListener} sees every exchange, on one thread. */
    public BenchReport runBenchmark(BenchSettings settings, Consumer<Exchange> exchangeListener)
            throws InterruptedException {
        ClientWarmUp.exerciseClient();
        long initialAccidentCount = simulator.getAccidents().count();
        GridSummary grid = prepareField(settings);
        ExchangeStatistics statistics = new ExchangeStatistics();
        Measurement measurement;
        try (Workload workload = new Workload(
                settings.workload(),
                cluster,
                client,
                simulator,
                exchangeListener.andThen(statistics::recordExchange))) {
            // The model is garbage by now. Collecting it later would pause the measurement.
            System.gc();
            workload.start();
            Thread.sleep(Duration.ofSeconds(settings.warmUpSeconds()));
            measurement = measureInterval(statistics, settings.durationSeconds());
        }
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
                statuses.stream()
                        .mapToInt(ServiceStatus::outstandingPermitCount)
                        .max()
                        .orElse(0),
                assessSafety(initialAccidentCount, statuses),
                measurement.processes());
    }

    private @Nullable GridSummary prepareField(BenchSettings settings) {
        simulator.updateSettings(settings.field());
        GridSummary grid = null;
        for (var scenario : settings.scenarios()) {
            grid = simulator.applyScenario(
                    new ScenarioRequest(scenario, settings.workload().seed()));
        }
        return grid;
    }

    private Measurement measureInterval(ExchangeStatistics statistics, int durationSeconds)
            throws InterruptedException {
        ProcessMonitor monitor = new ProcessMonitor(cluster, processIds);
        Counters initialCounters = simulator.getCounters();
        long startTimeNs = System.nanoTime();
        statistics.startMeasurement(startTimeNs);
        Thread.sleep(Duration.ofSeconds(durationSeconds));
        List<ProcessUsage> processes = monitor.measureProcesses();
        Counters counters = simulator.getCounters();
        double fieldSeconds = (counters.timeNs() - initialCounters.timeNs()) / 1e9;
        return new Measurement(
                (System.nanoTime() - startTimeNs) / 1e9,
                (counters.executedCommandCount() - initialCounters.executedCommandCount()) / fieldSeconds,
                (counters.sentUpdateCount() - initialCounters.sentUpdateCount()) / fieldSeconds,
                processes);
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
            ClientSettings settings =
                    ClientSettings.of(List.of(url), ClientSettings.of(cluster).caCertificate());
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
        List<Accident> latest = accidents.latest().reversed().stream()
                .limit(Math.clamp(accidentCount, 0, MAX_LISTED_ACCIDENT_COUNT))
                .toList();
        long mismatchCount = statuses.stream()
                .mapToLong(ServiceStatus::verificationMismatchCount)
                .sum();
        return new Safety(accidentCount, latest, mismatchCount, statuses.size());
    }

    private static Rates computeRates(Outcomes outcomes, Measurement measurement) {
        long commandCount = outcomes.permittedCount() + outcomes.refusedCount();
        long decisionCount = commandCount + outcomes.dispatchedCount() + outcomes.voidedCount();
        double seconds = measurement.seconds();
        return new Rates(
                commandCount / seconds, decisionCount / seconds, measurement.movementRate(), measurement.updateRate());
    }
}
