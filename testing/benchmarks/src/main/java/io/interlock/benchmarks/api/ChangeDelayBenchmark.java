package io.interlock.benchmarks.api;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.workload.SimulatorClient;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Measures the time from a change in the field to the first logged decision that uses it, while {@code interlock bench}
 * loads the cluster. It toggles the quality of an open device, and repeats a command that is refused either way until
 * the reason changes. The result is an upper bound: it includes the simulator's API and the decision's commit.
 *
 * <p>Arguments: {@code CLUSTER_JSON CHANGE_COUNT}.
 */
public final class ChangeDelayBenchmark {
    private static final int WARM_UP_CHANGE_COUNT = 100;
    private static final int MAX_PAUSE_MS = 25;

    private ChangeDelayBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        ClusterFile cluster = Json.read(Path.of(arguments[0]), ClusterFile.class);
        try (SimulatorClient simulator = new SimulatorClient(cluster);
                InterlockClient client = InterlockClient.connect(cluster)) {
            Histogram delaysUs = measureDelays(
                    simulator, client.openSession(cluster.getToken("operator1")), Integer.parseInt(arguments[1]));
            System.out.printf(
                    "change to decision: count %d, p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
                    delaysUs.getTotalCount(),
                    delaysUs.getValueAtPercentile(50) / 1e3,
                    delaysUs.getValueAtPercentile(99) / 1e3,
                    delaysUs.getMaxValue() / 1e3);
        }
    }

    private static Histogram measureDelays(SimulatorClient simulator, Session session, int changeCount)
            throws InterruptedException {
        String device = simulator.getModel().switches().reversed().stream()
                .filter(candidate -> candidate.normalPosition() == Position.OPEN)
                .findFirst()
                .orElseThrow()
                .id();
        Histogram delaysUs = new Histogram(3);
        SplittableRandom random = new SplittableRandom(1);
        for (int index = -WARM_UP_CHANGE_COUNT; index < changeCount / 2 * 2; index++) {
            Thread.sleep(random.nextInt(MAX_PAUSE_MS));
            boolean isBad = index % 2 == 0;
            long startNs = System.nanoTime();
            simulator.updateDevice(
                    device, new DeviceUpdate(isBad ? Indication.BAD_QUALITY : Indication.OPEN, null, null));
            boolean isUnknown;
            do {
                isUnknown = isRefusedAsUnknown(session, device);
            } while (isUnknown != isBad);
            if (index >= 0) {
                delaysUs.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs));
            }
        }
        return delaysUs;
    }

    private static boolean isRefusedAsUnknown(Session session, String device) {
        Request.Command command =
                new Request.Command(UUID.randomUUID().toString(), device, Action.OPEN, false, null, false);
        return session.submitCommand(command).join().reasons().stream()
                .anyMatch(reason -> reason.code() == ReasonCode.POSITION_UNKNOWN);
    }
}
