package io.interlock.workload.demo;

import static io.interlock.workload.demo.DemoFailedException.requireOutcome;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchReport;
import io.interlock.workload.bench.BenchSettings;
import io.interlock.workload.bench.Benchmark;
import io.interlock.workload.bench.ReportFormatter;
import io.interlock.workload.operator.Exchange;
import io.interlock.workload.operator.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Kills the leader under storm load, and then reads every acknowledged decision back from the survivors. */
final class StormScene {
    private static final BenchSettings STORM = new BenchSettings(
            WorkloadSettings.STORM, new Settings(BenchSettings.STORM_UPDATE_RATE, 100), List.of(), 8, 15);
    /** The kill follows this many commands, which is the middle of the measured interval. */
    private static final int KILL_COMMAND_COUNT =
            STORM.workload().commandRate() * (STORM.warmUpSeconds() + STORM.durationSeconds() / 2);

    private static final int READ_BATCH_SIZE = 50;

    private final ClusterFile cluster;
    private final Session session;
    private final Benchmark benchmark;
    private final Narrator narrator;
    private final List<Decision> decisions = new ArrayList<>();
    private final CompletableFuture<Boolean> killTrigger = new CompletableFuture<>();
    private final CompletableFuture<String> killedReplicaId = killTrigger.thenApplyAsync(unused -> killLeader());
    private int commandCount;
    private int dispatchCountAfterKill;

    StormScene(ClusterFile cluster, InterlockClient client, SimulatorClient simulator, Narrator narrator) {
        this.cluster = cluster;
        this.narrator = narrator;
        session = client.openSession(cluster.getToken(OperatorActions.FIRST_OPERATOR));
        benchmark = new Benchmark(cluster, client, simulator, Map.of());
    }

    void showLeaderKill() throws InterruptedException {
        narrator.startScene("The leader is killed at the peak of a storm");
        narrator.printText(String.format(
                Locale.ROOT,
                "For %d s, stations report %,d updates a second and %d operators send %d commands a second, mistakes included.",
                STORM.warmUpSeconds() + STORM.durationSeconds(),
                STORM.field().updateRate(),
                STORM.workload().operatorCount(),
                STORM.workload().commandRate()));
        BenchReport report = benchmark.runBenchmark(STORM, this::recordExchange);
        narrator.printPreformatted("\n" + ReportFormatter.formatReport(report) + "\n");
        requireOutcome(killTrigger.isDone(), KILL_COMMAND_COUNT + " commands before the kill");
        String oldLeaderId = killedReplicaId.join();
        requireOutcome(dispatchCountAfterKill > 0, "dispatches after the kill of " + oldLeaderId);
        requireOutcome(!report.safety().hasViolation(), "no accident and no verification mismatch");
        verifyDecisions();
        narrator.printText(String.format(
                Locale.ROOT,
                "Replica %s took over from %s. All %,d acknowledged decisions were read back from the log.",
                session.getStatus().join().leaderId(),
                oldLeaderId,
                decisions.size()));
    }

    private void recordExchange(Exchange exchange) {
        if (exchange.purpose() == Exchange.Purpose.COMMAND && ++commandCount == KILL_COMMAND_COUNT) {
            killTrigger.complete(true);
        }
        if (exchange.reply() instanceof Decision decision) {
            decisions.add(decision);
            if (killedReplicaId.isDone() && decision.outcome() == Outcome.DISPATCHED) {
                dispatchCountAfterKill++;
            }
        }
    }

    private String killLeader() {
        List<ClusterFile.Replica> leaders = new ArrayList<>();
        OperatorActions.waitUntil(() -> leaders.addAll(findLeaders()), "a leader");
        ClusterFile.Replica leader = leaders.getFirst();
        requireOutcome(
                ProcessHandle.of(leader.pid())
                        .map(ProcessHandle::destroyForcibly)
                        .orElse(false),
                "a running process " + leader.pid());
        narrator.printText("kill -9 %d: the leader, %s, is gone.".formatted(leader.pid(), leader.id()));
        return leader.id();
    }

    private List<ClusterFile.Replica> findLeaders() {
        String leaderId = session.getStatus().join().leaderId();
        return cluster.replicas().stream()
                .filter(replica -> replica.id().equals(leaderId))
                .toList();
    }

    private void verifyDecisions() {
        for (int startIndex = 0; startIndex < decisions.size(); startIndex += READ_BATCH_SIZE) {
            List<Decision> batch =
                    decisions.subList(startIndex, Math.min(startIndex + READ_BATCH_SIZE, decisions.size()));
            CompletableFuture.allOf(batch.stream().map(this::verifyDecision).toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private CompletableFuture<Void> verifyDecision(Decision acknowledged) {
        return session.getDecision(acknowledged.decisionId())
                .thenAccept(logged -> requireOutcome(
                        logged.markReplayed().equals(acknowledged.markReplayed()),
                        "decision " + acknowledged.decisionId() + " to be logged as it was answered"));
    }
}
