package io.interlock.workload.bench;

import static io.interlock.protocol.http.PathSegments.encodeSegment;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClientVertx;
import io.interlock.client.ClusterFile;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.Json;
import io.interlock.workload.bench.BenchReport.Consoles;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.operator.WorkloadSettings;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Open consoles, spread over the replicas. Each follows a station, or one in ten the overview, and they send reads as one
 * Poisson process. All state belongs to one event loop, apart from the thread that times the arrivals.
 */
final class ConsoleTraffic implements AutoCloseable {
    private static final double READS_PER_CONSOLE_AND_SECOND = 0.5;
    private static final int CONSOLES_PER_OVERVIEW = 10;
    private static final int PREVIEW_PERCENT = 45;
    private static final int STATION_VIEW_PERCENT = 30;
    private static final int SEARCH_PERCENT = 20;

    private final Vertx vertx = ClientVertx.createInstance();
    private final Context context = vertx.getOrCreateContext();
    private final ModelDefinition model;
    private final SplittableRandom random;
    private final List<SimulatedConsole> consoles = new ArrayList<>();
    private final Map<String, LatencyRecorder> recordersByKind = new TreeMap<>();
    private final Map<String, Long> failuresByStatus = new TreeMap<>();
    private final Thread arrivals;
    private final CompletableFuture<Boolean> lastAnswer = new CompletableFuture<>();
    private long startTimeNs = Long.MAX_VALUE;
    private int pendingCount;
    private boolean isStopping;

    private record Read(String kind, String uri, byte @Nullable [] body) {}

    /** Opens the event streams, and starts the reads. */
    ConsoleTraffic(ClusterFile cluster, ModelDefinition model, int consoleCount, WorkloadSettings workload) {
        this.model = model;
        random = new SplittableRandom(workload.seed());
        SplittableRandom arrivalRandom = random.split();
        ClientSettings settings = ClientSettings.of(cluster);
        callOnLoop(() -> {
            for (int index = 0; index < consoleCount; index++) {
                String token = cluster.getToken("operator" + (index % workload.operatorCount() + 1));
                SimulatedConsole console = new SimulatedConsole(vertx, settings, index, token);
                consoles.add(console);
                console.followEvents(
                        index % CONSOLES_PER_OVERVIEW == CONSOLES_PER_OVERVIEW - 1
                                ? "/v1/events?types=overview,notice"
                                : "/v1/events?types=station,notice&station="
                                        + encodeSegment(
                                                drawElement(model.stations()).id()));
            }
            return consoleCount;
        });
        arrivals = Thread.ofPlatform()
                .name("consoles")
                .daemon()
                .start(() -> timeArrivals(consoleCount * READS_PER_CONSOLE_AND_SECOND, arrivalRandom));
    }

    void startMeasurement(long timeNs) {
        context.runOnContext(unused -> {
            startTimeNs = timeNs;
            consoles.forEach(SimulatedConsole::resetStreamCounters);
        });
    }

    /** Stops the reads, and waits for their answers. */
    Consoles endMeasurement() {
        arrivals.interrupt();
        context.runOnContext(unused -> {
            isStopping = true;
            completeIfIdle();
        });
        lastAnswer.join();
        return callOnLoop(() -> {
            Map<String, Latency> reads = new LinkedHashMap<>();
            recordersByKind.forEach((kind, recorder) -> reads.put(kind, recorder.summarizeLatency()));
            return new Consoles(
                    consoles.size(),
                    reads,
                    new TreeMap<>(failuresByStatus),
                    consoles.stream()
                            .mapToLong(SimulatedConsole::getStreamBytes)
                            .sum(),
                    consoles.stream()
                            .mapToLong(SimulatedConsole::getStreamFailureCount)
                            .sum(),
                    NANOSECONDS.toMillis(consoles.stream()
                            .mapToLong(SimulatedConsole::getLongestSilenceNs)
                            .max()
                            .orElse(0)));
        });
    }

    @Override
    public void close() {
        arrivals.interrupt();
        vertx.close().await();
    }

    /** The timers of an event loop are whole milliseconds, which would add to every latency. */
    private void timeArrivals(double ratePerSecond, SplittableRandom arrivalRandom) {
        long timeNs = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            if (System.nanoTime() - timeNs < 0) {
                LockSupport.parkNanos(timeNs - System.nanoTime());
            } else {
                long scheduledTimeNs = timeNs;
                context.runOnContext(unused -> sendRead(scheduledTimeNs));
                timeNs += (long) (arrivalRandom.nextExponential() / ratePerSecond * 1e9);
            }
        }
    }

    private void sendRead(long scheduledTimeNs) {
        if (isStopping) {
            return;
        }
        Read read = drawRead();
        pendingCount++;
        long deadlineNs = scheduledTimeNs + MILLISECONDS.toNanos(ClientSettings.DEFAULT_TIMEOUT_MS);
        drawElement(consoles).sendRead(read.uri(), read.body(), deadlineNs, 2).onSuccess(status -> {
            if (scheduledTimeNs >= startTimeNs) {
                recordersByKind
                        .computeIfAbsent(read.kind(), unused -> new LatencyRecorder())
                        .recordLatency(System.nanoTime() - scheduledTimeNs, status == 200, false);
                if (status != 200) {
                    failuresByStatus.merge(status.toString(), 1L, Long::sum);
                }
            }
            pendingCount--;
            completeIfIdle();
        });
    }

    private Read drawRead() {
        Switch device = drawElement(model.switches());
        int percent = random.nextInt(100);
        if (percent < STATION_VIEW_PERCENT) {
            return new Read("station view", "/v1/stations/" + encodeSegment(device.station()) + "/coloring", null);
        }
        if (percent < STATION_VIEW_PERCENT + SEARCH_PERCENT) {
            String text = Objects.requireNonNullElse(device.name(), device.id());
            return new Read("search", "/v1/search?text=" + encodeSegment(text), null);
        }
        if (percent < STATION_VIEW_PERCENT + SEARCH_PERCENT + PREVIEW_PERCENT
                || model.lines().isEmpty()) {
            Action action = device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
            return new Read(
                    "preview",
                    "/v1/what-if",
                    Json.writeRequest(new WhatIfRequest(device.id(), action, false, null, false)));
        }
        PlanRequest plan = new PlanRequest(
                PlanRequest.Goal.ISOLATE_AND_EARTH,
                PlanRequest.Equipment.LINE,
                drawElement(model.lines()).id());
        return new Read("plan", "/v1/plans", Json.writeRequest(plan));
    }

    private void completeIfIdle() {
        if (isStopping && pendingCount == 0) {
            lastAnswer.complete(true);
        }
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private <T> T callOnLoop(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, task -> context.runOnContext(unused -> task.run()))
                .join();
    }
}
