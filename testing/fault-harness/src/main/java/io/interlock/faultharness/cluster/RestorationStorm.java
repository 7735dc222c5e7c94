package io.interlock.faultharness.cluster;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.api.Request;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.Recorder;
import io.interlock.protocol.codec.Json;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.ClientWarmUp;
import io.interlock.workload.operator.RestorationSettings;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.operator.WorkloadSettings;
import java.nio.file.Path;

/** Runs the benchmark's restoration scenario with the Java client, and records its requests as HTTP exchanges. */
public final class RestorationStorm implements AutoCloseable {
    /** Besides the silent stations, this share may be delivering a backlog or reconnecting at any time. */
    private static final int RETURNING_STATION_PERCENT = 2;

    private final InterlockClient client;
    private final SimulatorClient simulator;
    private final Workload workload;

    private record Route(String method, String path) {}

    /** Returns the most stations that the storm by itself keeps from being fresh. */
    public static int countSilentStations(int stationCount) {
        return Math.ceilDiv(
                stationCount * (RestorationSettings.DEFAULT.silentPercent() + RETURNING_STATION_PERCENT), 100);
    }

    /** Damages the grid, and starts the operators. */
    public RestorationStorm(Path clusterFile, int commandRate, long seed, Recorder recorder) {
        ClusterFile cluster = Json.read(clusterFile, ClusterFile.class);
        client = InterlockClient.connect(cluster);
        simulator = new SimulatorClient(cluster);
        ClientWarmUp.exerciseClient();
        WorkloadSettings peak = WorkloadSettings.STORM;
        WorkloadSettings settings = new WorkloadSettings(
                peak.operatorCount(),
                commandRate,
                peak.mistakePercent(),
                RestorationSettings.MEDIAN_DISPATCH_DELAY_MS,
                0,
                0,
                seed);
        workload = new Workload(settings, RestorationSettings.DEFAULT, false, cluster, client, simulator, exchange -> {
            Route route = findRoute(exchange.request());
            recorder.addObservation(new RecordedExchange(
                    exchange.scheduledTimeNs(),
                    exchange.answerTimeNs(),
                    RecordedExchange.ANY_REPLICA,
                    exchange.user(),
                    route.method(),
                    route.path(),
                    Json.getMapper().valueToTree(exchange.request()),
                    exchange.httpStatus(),
                    Json.getMapper().valueToTree(exchange.reply())));
        });
        workload.start();
    }

    private static Route findRoute(Request request) {
        return switch (request) {
            case Request.Command unused -> new Route("POST", "/v1/commands");
            case Request.Dispatch dispatch -> new Route("POST", "/v1/permits/" + dispatch.permitId() + "/dispatch");
            case Request.CancelPermit cancellation -> new Route("DELETE", "/v1/permits/" + cancellation.permitId());
            case Request.RequestOverride unused -> new Route("POST", "/v1/overrides");
            case Request.ApproveOverride approval ->
                new Route("POST", "/v1/overrides/" + approval.overrideId() + "/approve");
            case Request.AddTag unused -> new Route("POST", "/v1/tags");
            case Request.RemoveTag removal -> new Route("DELETE", "/v1/tags/" + removal.tagId());
            case Request.NoOperation unused -> new Route("POST", "/v1/no-operation");
            default -> throw new IllegalArgumentException("no route is known for " + request);
        };
    }

    @Override
    public void close() {
        try (client;
                simulator) {
            workload.close();
        }
    }
}
