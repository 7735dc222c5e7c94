package io.interlock.replica;

import io.interlock.replication.ElectionCause;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The counters and timers of a replica. {@code StatusTracker} registers the gauges. */
public record ReplicaMetrics(
        Timer decisionDuration,
        Timer commitDuration,
        Counter shedRequests,
        Counter hardRequests,
        Counter repeatedChecks,
        Counter exclusiveChecks,
        Counter replayedRequests,
        Counter sequencerErrors,
        Counter verifiedDecisions,
        Counter unverifiedDecisions,
        Counter verificationMismatches,
        Counter leaderChanges,
        Map<ElectionCause, Counter> electionsByCause,
        Counter logTimeJumps,
        Counter stationLosses,
        Counter telemetryProblems) {
    public static ReplicaMetrics registerMeters(MeterRegistry registry) {
        return new ReplicaMetrics(
                registerTimer(registry, "sequencer.decision", "Time of one attempt to decide on the state thread"),
                registerTimer(registry, "log.commit", "Time from appending a batch to its commit on the leader"),
                registerCounter(registry, "shed.requests", "Requests refused because of overload"),
                registerCounter(
                        registry, "hard.requests", "Checks that were too long for a worker reserved for short ones"),
                registerCounter(registry, "repeated.checks", "Checks that a concurrent entry or command outdated"),
                registerCounter(registry, "exclusive.checks", "Commands that the state thread checked itself"),
                registerCounter(registry, "replayed.requests", "Retries answered with the first reply"),
                registerCounter(registry, "sequencer.errors", "Inputs dropped after an unexpected exception"),
                registerCounter(registry, "verified.decisions", "Decisions that this follower checked again"),
                registerCounter(registry, "unverified.decisions", "Decisions that this follower left to the audit"),
                registerCounter(registry, "verification.mismatches", "Checked decisions with another result"),
                registerCounter(registry, "leader.changes", "New leaders that this replica has seen"),
                Stream.of(ElectionCause.values())
                        .collect(Collectors.toMap(
                                Function.identity(),
                                cause -> Counter.builder("interlock.elections")
                                        .description(
                                                "Elections that this replica has won, or has caused by its handover")
                                        .tag("cause", cause.name().toLowerCase(Locale.ROOT))
                                        .register(registry))),
                registerCounter(registry, "log.time.jumps", "Takeovers that expired all permits and readings"),
                registerCounter(registry, "station.losses", "Decreases in the number of fresh stations"),
                registerCounter(registry, "telemetry.problems", "Gateway batches with input that was dropped"));
    }

    public void countElection(ElectionCause cause) {
        Objects.requireNonNull(electionsByCause.get(cause)).increment();
    }

    private static Timer registerTimer(MeterRegistry registry, String name, String description) {
        Duration[] buckets = LongStream.of(50, 200, 1_000, 2_500, 10_000, 25_000, 100_000, 250_000)
                .mapToObj(microseconds -> Duration.of(microseconds, ChronoUnit.MICROS))
                .toArray(Duration[]::new);
        return Timer.builder("interlock." + name)
                .description(description)
                .serviceLevelObjectives(buckets)
                .register(registry);
    }

    private static Counter registerCounter(MeterRegistry registry, String name, String description) {
        return Counter.builder("interlock." + name).description(description).register(registry);
    }
}
