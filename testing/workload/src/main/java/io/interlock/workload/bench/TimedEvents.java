package io.interlock.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.client.Administration;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.protocol.codec.Json;
import io.interlock.workload.operator.HardTraffic;
import io.interlock.workload.operator.TrafficSettings;
import io.interlock.workload.operator.TrafficSettings.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts the events that have a time in the measurement, each as an episode: faults, bursts, silence and a model update. */
@SuppressWarnings("FutureReturnValueIgnored") // An episode reports the failure of its event.
final class TimedEvents implements AutoCloseable {
    private static final int FIRST_EVENT_SECOND = 1;

    /** The second administrator's review, which is long enough for the proposal's episode to end. */
    private static final int REVIEW_SECONDS = 3;

    private final BenchSettings settings;
    private final ClusterFile cluster;
    private final @Nullable ClusterControl control;
    private final HardTraffic traffic;
    private final Episodes episodes;
    private final byte[] updatedModel;

    /** An upload would delay the operators' requests on their connection. */
    private final InterlockClient client;

    private CompletableFuture<?> modelUpdate = CompletableFuture.allOf();

    TimedEvents(
            BenchSettings settings,
            ClusterFile cluster,
            @Nullable ClusterControl control,
            HardTraffic traffic,
            ModelDefinition model,
            Episodes episodes) {
        this.episodes = episodes;
        this.settings = settings;
        this.cluster = cluster;
        this.control = control;
        this.traffic = traffic;
        updatedModel = settings.traffic().hasKind(Kind.MODEL_UPDATE) ? Json.write(renameStation(model)) : new byte[0];
        client = InterlockClient.connect(cluster);
    }

    /** Starts what is due {@code second} seconds after the start of the measurement. */
    void startEvents(int second) throws InterruptedException {
        TrafficSettings kinds = settings.traffic();
        int silentSeconds = Math.max(1, settings.durationSeconds() / 3);
        if (kinds.hasKind(Kind.MASS_SILENCE) && second == settings.durationSeconds() / 3) {
            traffic.setMassSilence(true);
            episodes.addEpisode(
                    "mass silence", null, createDelay(silentSeconds).thenRun(() -> traffic.setMassSilence(false)));
        }
        if (kinds.hasBursts()
                && second < settings.durationSeconds()
                && second % kinds.burstIntervalSeconds() == FIRST_EVENT_SECOND) {
            traffic.startBurst();
            episodes.addEpisode("burst", null, createDelay(1));
        }
        if (kinds.hasKind(Kind.MODEL_UPDATE)
                && second == Math.min(FIRST_EVENT_SECOND, settings.durationSeconds() - 1)) {
            modelUpdate = updateModel();
        }
        for (LeaderFault fault : settings.leaderFaults()) {
            if (fault.second() == second) {
                ClusterFile current = control == null
                        ? cluster
                        : control.clusterFileSupplier().get();
                ClusterFile.Replica leader =
                        LeaderFaultInjector.findLeader(current, client.openSession(cluster.getToken("operator1")));
                episodes.addEpisode(
                        fault.kind().name().toLowerCase(Locale.ROOT),
                        leader.id(),
                        LeaderFaultInjector.injectFault(fault.kind(), leader, current, control));
            }
        }
    }

    boolean hasLeaderKill(int second) {
        return settings.leaderFaults().contains(new LeaderFault(LeaderFault.Kind.KILL, second))
                || settings.leaderFaults().contains(new LeaderFault(LeaderFault.Kind.RESTART, second));
    }

    boolean hasRunningEvent() {
        return !modelUpdate.isDone() || episodes.hasRunningEpisode();
    }

    @Override
    public void close() {
        client.close();
    }

    private CompletableFuture<?> updateModel() {
        return episodes.addEpisode(
                        "model proposal",
                        null,
                        CompletableFuture.supplyAsync(() -> openAdministration("admin1"))
                                .thenCompose(proposer -> proposer.proposeModel(updatedModel, "Benchmark")))
                .thenCompose(change -> createDelay(REVIEW_SECONDS)
                        .thenCompose(unused -> episodes.addEpisode(
                                "model activation",
                                null,
                                openAdministration("admin2").approveChange(change.id(), null))));
    }

    private Administration openAdministration(String user) {
        return client.openSession(cluster.getToken(user)).getAdministration();
    }

    private static CompletableFuture<?> createDelay(int seconds) {
        return new CompletableFuture<>().completeOnTimeout(true, seconds, SECONDS);
    }

    /** The simulated field keeps its model, so the topology must not change. The name differs from that of any earlier run. */
    private static ModelDefinition renameStation(ModelDefinition model) {
        List<Station> stations = new ArrayList<>(model.stations());
        stations.set(0, new Station(stations.getFirst().id(), "Renamed " + System.currentTimeMillis()));
        return new ModelDefinition(
                model.format(),
                stations,
                model.nodes(),
                model.switches(),
                model.lines(),
                model.transformers(),
                model.sources(),
                model.loads(),
                model.voltageSensors());
    }
}
