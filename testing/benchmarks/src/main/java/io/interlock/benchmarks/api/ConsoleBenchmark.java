package io.interlock.benchmarks.api;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.workload.SimulatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Puts the load of open consoles on a cluster while {@code interlock bench} measures the commands. Each console follows a
 * station or the overview, and every other one previews a command once a second. Prints the delay from a change in the
 * field to its event.
 *
 * <p>Arguments: {@code CLUSTER_JSON CONSOLE_COUNT SECONDS}.
 */
public final class ConsoleBenchmark {
    private static final long CHANGE_INTERVAL_MS = 1030;

    private final Histogram delaysMs = new ConcurrentHistogram(3);
    private final List<InterlockClient> clients = new ArrayList<>();
    private final List<Supplier<CompletableFuture<?>>> previews = new ArrayList<>();
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private volatile long changeTimeNs;

    private ConsoleBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        ClusterFile cluster = Json.read(Path.of(arguments[0]), ClusterFile.class);
        ConsoleBenchmark benchmark = new ConsoleBenchmark();
        try (SimulatorClient simulator = new SimulatorClient(cluster)) {
            List<ModelDefinition.Switch> switches = simulator.getModel().switches();
            SplittableRandom random = new SplittableRandom(1);
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                // One console on each replica watches the device that changes.
                boolean isObserver = index < cluster.replicas().size();
                benchmark.openConsole(
                        cluster,
                        index,
                        isObserver ? switches.getLast() : switches.get(random.nextInt(switches.size())),
                        isObserver);
            }
            benchmark.changeReadings(simulator, switches.getLast(), Integer.parseInt(arguments[2]));
        } finally {
            benchmark.clients.forEach(InterlockClient::close);
        }
    }

    private void openConsole(ClusterFile cluster, int index, ModelDefinition.Switch device, boolean isObserver) {
        if (isObserver) {
            clients.add(InterlockClient.connect(ClientSettings.of(cluster)
                    .withUrls(List.of(cluster.getReplicaUrls().get(index)))));
        }
        Session session = clients.get(index % clients.size()).openSession(cluster.getToken("operator1"));
        Map<String, String> query =
                index % 10 == 9 ? Map.of("types", "overview") : Map.of("types", "station", "station", device.station());
        AtomicBoolean wasBad = new AtomicBoolean();
        calls.add(session.followEvents(query, event -> {
            boolean isBad =
                    event.data().path("readings").path(device.id()).asText().equals("BAD_QUALITY");
            if (isObserver && wasBad.getAndSet(isBad) != isBad) {
                delaysMs.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - changeTimeNs));
            }
            return true;
        }));
        if (index % 2 == 0) {
            Action action = device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
            Executor phase = CompletableFuture.delayedExecutor(index * 17L % CHANGE_INTERVAL_MS, TimeUnit.MILLISECONDS);
            previews.add(() -> CompletableFuture.supplyAsync(
                            () -> new WhatIfRequest(device.id(), action, false, null, false), phase)
                    .thenCompose(session::previewCommand));
        }
    }

    private void changeReadings(SimulatorClient simulator, ModelDefinition.Switch device, int seconds)
            throws InterruptedException {
        for (int round = 0; round < seconds / 2 * 2; round++) {
            Thread.sleep(CHANGE_INTERVAL_MS);
            previews.forEach(preview -> calls.add(preview.get()));
            Object position = round % 2 == 0 ? "BAD_QUALITY" : device.normalPosition();
            DeviceUpdate update = Json.getMapper().convertValue(Map.of("position", position), DeviceUpdate.class);
            changeTimeNs = System.nanoTime();
            simulator.updateDevice(device.id(), update);
        }
        System.out.printf(
                "change to event: count %d, p50 %d ms, p99 %d ms, max %d ms; failed calls: %d%n",
                delaysMs.getTotalCount(),
                delaysMs.getValueAtPercentile(50),
                delaysMs.getValueAtPercentile(99),
                delaysMs.getMaxValue(),
                calls.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count());
    }
}
