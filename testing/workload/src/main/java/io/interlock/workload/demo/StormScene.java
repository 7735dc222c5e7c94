package io.interlock.workload.demo;

import static io.interlock.workload.demo.DemoFailedException.requireOutcome;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.workload.Batches;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchReport;
import io.interlock.workload.bench.BenchSettings;
import io.interlock.workload.bench.Benchmark;
import io.interlock.workload.bench.LeaderFault;
import io.interlock.workload.bench.ReportFormatter;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.TrafficSettings;
import io.interlock.workload.operator.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Kills the leader under storm load, and then reads every acknowledged decision back from the survivors. */
final class StormScene {
    private static final int LEADER_KILL_SECONDS = 7;
    private static final BenchSettings STORM = new BenchSettings(
            WorkloadSettings.STORM,
            new Settings(BenchSettings.STORM_UPDATE_RATE, 100),
            List.of(),
            null,
            TrafficSettings.NONE,
            8,
            15,
            List.of(new LeaderFault(LeaderFault.Kind.KILL, LEADER_KILL_SECONDS)),
            false);

    private final Session session;
    private final Benchmark benchmark;
    private final Narrator narrator;
    private final List<Decision> decisions = new ArrayList<>();
    private long lastAnswerTimeNs;
    private long lastDispatchTimeNs;

    StormScene(ClusterFile cluster, InterlockClient client, SimulatorClient simulator, Narrator narrator) {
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
        String oldLeaderId = Objects.requireNonNull(report.episodes().getFirst().replicaId());
        long secondsWithoutDispatch = TimeUnit.NANOSECONDS.toSeconds(lastAnswerTimeNs - lastDispatchTimeNs);
        requireOutcome(
                secondsWithoutDispatch < (STORM.durationSeconds() - LEADER_KILL_SECONDS) / 2,
                "dispatches after the kill of " + oldLeaderId);
        requireOutcome(!report.safety().hasViolation(), "no accident and no verification mismatch");
        Batches.runInBatches(decisions, this::verifyDecision);
        narrator.printText(String.format(
                Locale.ROOT,
                "Replica %s took over after the kill -9 of %s. All %,d acknowledged decisions were read back from the log.",
                session.getStatus().join().leaderId(),
                oldLeaderId,
                decisions.size()));
    }

    private void recordExchange(TimedExchange exchange) {
        lastAnswerTimeNs = exchange.answerTimeNs();
        if (exchange.reply() instanceof Decision decision) {
            decisions.add(decision);
            if (decision.outcome() == Outcome.DISPATCHED) {
                lastDispatchTimeNs = exchange.answerTimeNs();
            }
        }
    }

    private CompletableFuture<Void> verifyDecision(Decision acknowledged) {
        return session.getDecision(acknowledged.decisionId())
                .thenAccept(logged -> requireOutcome(
                        logged.markReplayed().equals(acknowledged.markReplayed()),
                        "decision " + acknowledged.decisionId() + " to be logged as it was answered"));
    }
}
