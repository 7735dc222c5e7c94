package io.interlock.gateway.power;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.gateway.stream.LogClock;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the latest power of each station to a leader that asks for it. Nothing is repeated or stored: a report is complete, and the
 * next one replaces a lost one. It runs on the uplink's event loop, and has no timer unless the model has power points.
 */
public final class PowerReporter implements LeaderChannel.Listener {
    /** Every batch costs the replicas a log entry. */
    private static final long BATCH_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private static final int MAX_BATCH_STATIONS = 512;
    private static final int MAX_UNCOMMITTED_BATCHES = 16;

    /** Outlasts a failover, so that a new leader finds samples. */
    private static final long DEMAND_LIFETIME_NS = SECONDS.toNanos(10);

    private final LeaderChannel leader;
    private final Map<String, StationDeadband> deadbandsByStation = new HashMap<>();

    /** Guarded by itself. */
    private final SequencedMap<String, PowerSample> samplesByStation = new LinkedHashMap<>();

    private volatile boolean isEnabled;
    private long lastDemandNs;
    private long sentBatchId;
    private long committedBatchId;

    public PowerReporter(LeaderChannel leader) {
        this.leader = leader;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    /** Replaces the station's unsent sample. Thread-safe. */
    void addSample(PowerSample sample) {
        synchronized (samplesByStation) {
            samplesByStation.put(sample.source().getStation(), sample);
        }
    }

    @Override
    public void onNewLeader() {
        committedBatchId = sentBatchId;
        deadbandsByStation.values().forEach(StationDeadband::forgetReport);
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.PowerDemand) {
            lastDemandNs = leader.getLoop().getMonotonicTimeNs();
            if (!isEnabled) {
                isEnabled = true;
                sendBatches();
            }
        } else if (message instanceof ReplicaToGateway.PowerCommitted committed) {
            committedBatchId = Math.max(committedBatchId, committed.batchId());
            committed.layouts().forEach(layout -> getDeadband(layout.station()).setLayout(layout));
        }
    }

    private void sendBatches() {
        long nowNs = leader.getLoop().getMonotonicTimeNs();
        if (nowNs - lastDemandNs > DEMAND_LIFETIME_NS) {
            isEnabled = false;
            return;
        }
        leader.getLoop().schedule(BATCH_INTERVAL_NS, this::sendBatches);
        LogClock clock = leader.findSynchronizedClock();
        boolean hasMore = leader.canSend(GatewayToReplica.PowerBatch.class);
        while (clock != null && hasMore && sentBatchId - committedBatchId < MAX_UNCOMMITTED_BATCHES) {
            List<PowerReport> reports = drainReports(clock, nowNs);
            hasMore = reports.size() == MAX_BATCH_STATIONS;
            if (!reports.isEmpty()) {
                leader.sendToLeader(new GatewayToReplica.PowerBatch(clock.getTerm(), ++sentBatchId, reports));
            }
        }
    }

    private List<PowerReport> drainReports(LogClock clock, long nowNs) {
        List<PowerReport> reports = new ArrayList<>();
        while (reports.size() < MAX_BATCH_STATIONS) {
            PowerSample sample = pollSample();
            if (sample == null) {
                break;
            }
            PowerReport report = getDeadband(sample.source().getStation()).reduceSample(sample, clock, nowNs);
            if (report != null) {
                reports.add(report);
            }
        }
        return reports;
    }

    private @Nullable PowerSample pollSample() {
        synchronized (samplesByStation) {
            return samplesByStation.isEmpty()
                    ? null
                    : samplesByStation.pollFirstEntry().getValue();
        }
    }

    private StationDeadband getDeadband(String station) {
        return deadbandsByStation.computeIfAbsent(station, absent -> new StationDeadband());
    }
}
