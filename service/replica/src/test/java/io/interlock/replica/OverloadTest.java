package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's limits on queues and on the time of its state thread. All durations are simulated time. */
class OverloadTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .selectStation("A")
            .addBreaker("Q0", "bus", "bay", Position.OPEN)
            .buildDefinition();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, MODEL, RuleModes.DEFAULTS);
    private final List<Append> appends = new ArrayList<>();
    private SimulatedReplica leader;
    private int requestCount;

    /** {@code leaderTimeNs} includes the duration of decisions, and {@code idleTimeNs} does not. */
    private record Append(long leaderTimeNs, long idleTimeNs) {}

    @BeforeEach
    void waitUntilReady() {
        group.waitUntil("ready replicas", group::areAllReady);
        // A new leader sheds later.
        world.runFor(MILLISECONDS.toNanos(2_000));
        leader = group.getLeader();
        group.addObserver(new LogObserver() {
            @Override
            public void onAppend(String replicaId, LogEntry entry) {
                if (entry.content() instanceof EntryContent.Answer
                        || entry.content() instanceof EntryContent.Telemetry) {
                    appends.add(new Append(leader.getProcess().getMonotonicTimeNs(), world.getTimeNs()));
                }
            }
        });
    }

    @Test
    void shedsRequestsThatWaitedBehindABacklogButNoBreakerOpening() {
        leader.setDecisionDurationMs(1);
        List<CompletableFuture<Resource>> closings = submitCommands(leader, "alice", Action.CLOSE, 300);
        List<CompletableFuture<Resource>> openings = submitCommands(leader, "bob", Action.OPEN, 300);

        assertThat(awaitFailures(openings)).isEmpty();
        // Of the closings, 100 are decided in time.
        assertThat(awaitFailures(closings))
                .hasSizeBetween(195, 205)
                .containsOnly("OVERLOADED: The request waited more than 200 ms at the leader");
    }

    @Test
    void servesTheBacklogOfATakeoverForOneSecond() {
        group.awaitResult(leader.getService().transferLeadership(null));
        world.runFor(MILLISECONDS.toNanos(300));
        leader = group.getLeader();
        leader.setDecisionDurationMs(1);

        assertThat(awaitFailures(submitCommands(leader, "alice", Action.CLOSE, 1_200)))
                .hasSizeBetween(150, 205)
                .containsOnly("OVERLOADED: The request waited more than 1000 ms at the leader");
    }

    @Test
    void shedsOpeningsBeforeTheirDeadlineAndThoseWithADispatchLast() {
        leader.setDecisionDurationMs(1);

        List<CompletableFuture<Resource>> openings = submitCommands(leader, "alice", Action.OPEN, 1_500);
        List<CompletableFuture<Resource>> dispatches = Stream.generate(
                        () -> new Request.Dispatch("key" + requestCount++, "absent"))
                .limit(1_500)
                .map(request -> leader.getService().submitRequest(new Submission("bob", request)))
                .toList();

        assertThat(awaitFailures(openings))
                .containsOnly("OVERLOADED: The request waited more than 200 ms at the leader");
        dispatches.forEach(call -> group.waitUntil("a result", call::isDone));
        assertThat(dispatches)
                .map(call -> call.exceptionNow().getMessage())
                .filteredOn(message -> !message.contains("absent"))
                .containsOnly("The request waited more than 1000 ms at the leader");
    }

    @Test
    void shedsNoRequestOfAUserWhoHasFewBehindAStallAndAFlood() {
        leader.getWorker().pause();
        List<CompletableFuture<Resource>> flood = submitCommands(leader, "alice", Action.CLOSE, 300);
        world.runFor(MILLISECONDS.toNanos(1));
        List<CompletableFuture<Resource>> calls = submitCommands(leader, "bob", Action.CLOSE, 8);
        world.runFor(MILLISECONDS.toNanos(250));

        leader.getWorker().resume();

        assertThat(awaitFailures(calls)).isEmpty();
        assertThat(awaitFailures(flood)).isNotEmpty();
    }

    @Test
    void shortensTheQueueOnlyWhileAnOverloadLasts() {
        leader.setDecisionDurationMs(1);
        List<CompletableFuture<Resource>> calls = new ArrayList<>();
        // Two requests arrive for each one that is decided.
        for (int decidedCount = 0; decidedCount < 1_500; decidedCount++) {
            calls.addAll(submitCommands(leader, "alice", Action.CLOSE, 2));
            int expectedCount = decidedCount;
            group.waitUntil("a decision", () -> appends.size() > expectedCount);
        }

        assertThat(awaitFailures(calls.subList(2_500, 3_000)))
                .hasSizeBetween(200, 260)
                .containsOnly("OVERLOADED: The request waited more than 25 ms at the leader");
        assertThat(awaitFailures(submitCommands(leader, "alice", Action.CLOSE, 190)))
                .isEmpty();
    }

    @Test
    void shedsTheBacklogOfAUserWithoutWaitingForItsTurns() {
        leader.setDecisionDurationMs(1);
        List<CompletableFuture<Resource>> closings = submitCommands(leader, "alice", Action.CLOSE, 1_000);
        submitCommands(leader, "bob", Action.OPEN, 1_500);
        submitCommands(leader, "carol", Action.OPEN, 1_500);

        assertThat(awaitFailures(closings))
                .containsOnly("OVERLOADED: The request waited more than 200 ms at the leader");
    }

    @Test
    void fullQueueEvictsOnlyRequestsOfTheFloodingUsers() {
        setDiskLatencyMs(100);
        List<CompletableFuture<Resource>> flood = new ArrayList<>();
        for (SimulatedReplica replica : group.getReplicas()) {
            for (String user : List.of("alice", "bob")) {
                flood.addAll(submitCommands(replica, user, Action.CLOSE, 1_500));
            }
        }
        world.runFor(MILLISECONDS.toNanos(1));

        assertThat(group.awaitResult(
                        submitCommands(leader, "carol", Action.CLOSE, 1).getFirst()))
                .isInstanceOf(Decision.class);
        assertThat(awaitFailures(flood)).contains("OVERLOADED: The leader's request queue is full");
    }

    @Test
    void endsAPassAfterOneMillisecond() {
        leader.setDecisionDurationMs(1);

        assertThat(awaitFailures(submitCommands(leader, "alice", Action.CLOSE, 10)))
                .isEmpty();

        assertThat(appends).hasSize(10).extracting(Append::leaderTimeNs).doesNotHaveDuplicates();
    }

    @Test
    void neverIdlesBetweenSlowDecisionsWhileStationsAreUnknown() {
        leader.setDecisionDurationMs(30);

        assertThat(awaitFailures(submitCommands(leader, "alice", Action.OPEN, 3)))
                .isEmpty();

        assertThat(appends).hasSize(3);
        assertThat(getIdleTimeNs()).isZero();
    }

    @Test
    void stopsReadingFromAGatewayWith32UncommittedBatches() {
        FloodingGateway gateway = new FloodingGateway();
        group.getFollowers().forEach(follower -> follower.getProcess().pause());

        gateway.sendBatches(100);
        world.runFor(MILLISECONDS.toNanos(20));

        assertThat(appends).hasSize(32);
        group.getFollowers().forEach(follower -> follower.getProcess().resume());
        group.waitUntil("100 committed batches", () -> gateway.committedBatchCount == 100);
    }

    @Test
    void limitsAGatewayToHalfOfTheStateThread() {
        FloodingGateway gateway = new FloodingGateway();
        leader.setDecisionDurationMs(1);

        gateway.sendBatches(400);
        group.waitUntil("400 committed batches", () -> gateway.committedBatchCount == 400);

        assertThat(getIdleTimeNs()).isBetween(MILLISECONDS.toNanos(350), MILLISECONDS.toNanos(400));
    }

    @Test
    void creditsAThrottledGatewayHalfOfASlowTask() {
        FloodingGateway gateway = new FloodingGateway();
        leader.setDecisionDurationMs(1);
        gateway.sendBatches(400);
        group.waitUntil("50 committed batches", () -> gateway.committedBatchCount >= 50);

        leader.getProcess().advanceClock(MILLISECONDS.toNanos(40));
        group.waitUntil("400 committed batches", () -> gateway.committedBatchCount == 400);

        // A burst without credit has 11 batches.
        assertThat(appends.stream()
                        .collect(groupingBy(Append::idleTimeNs, counting()))
                        .values())
                .anyMatch(batchCount -> batchCount >= 30)
                .allMatch(batchCount -> batchCount <= 35);
    }

    @Test
    void leavesRequestsAThirdOfTheStateThreadWhileGatewaysCatchUp() {
        List<FloodingGateway> gateways = IntStream.range(0, 20)
                .mapToObj(index -> new FloodingGateway("g" + index))
                .toList();
        leader.setDecisionDurationMs(1);
        gateways.forEach(gateway -> gateway.sendBatches(100));
        group.waitUntil(
                "a backlog of each gateway",
                () -> gateways.stream().allMatch(gateway -> gateway.committedBatchCount > 0));

        assertThat(awaitFailures(submitCommands(leader, "alice", Action.CLOSE, 70)))
                .isEmpty();
    }

    @Test
    void answersAShedSelectOfTheScadaOnceTheBacklogHasEnded() {
        FloodingGateway gateway = new FloodingGateway();
        setDiskLatencyMs(20);
        List<CompletableFuture<Resource>> calls = new ArrayList<>(submitCommands(leader, "alice", Action.CLOSE, 900));
        gateway.connection.send(MessageCodec.encodeMessage(
                new GatewayToReplica.ProxyRequest(
                        "alice", new Request.ProxyCommand("select", "Q0", Action.CLOSE, false, false, null, 1, 2_000)),
                FormatLevel.NEWEST));
        world.runFor(MILLISECONDS.toNanos(2));
        calls.addAll(submitCommands(leader, "alice", Action.CLOSE, 100));
        leader.setDecisionDurationMs(1);

        int shedCallCount = awaitFailures(calls).size();
        assertThat(leader.getCount("interlock.shed.requests")).isEqualTo(shedCallCount + 1);
        group.waitUntil("the result of the select", () -> gateway.proxyResultCount == 1);
    }

    private long getIdleTimeNs() {
        return appends.getLast().idleTimeNs() - appends.getFirst().idleTimeNs();
    }

    private void setDiskLatencyMs(long latencyMs) {
        group.getReplicas()
                .forEach(replica -> replica.getLogStorage().setMaxLatencyNs(MILLISECONDS.toNanos(latencyMs)));
    }

    private List<CompletableFuture<Resource>> submitCommands(
            SimulatedReplica replica, String user, Action action, int count) {
        return Stream.generate(() -> new Request.Command("key" + requestCount++, "Q0", action, false, null, false))
                .limit(count)
                .map(request -> replica.getService().submitRequest(new Submission(user, request)))
                .toList();
    }

    private List<String> awaitFailures(List<CompletableFuture<Resource>> calls) {
        calls.forEach(call -> group.waitUntil("a result", call::isDone));
        return calls.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(call -> (ServiceException) call.exceptionNow())
                .map(error -> error.getKind() + ": " + error.getMessage())
                .toList();
    }

    /** A gateway that ignores its window. Each batch changes a link, so that it becomes a log entry. */
    private final class FloodingGateway implements ConnectionHandler {
        private Connection connection;
        private ReplicaToGateway.LeaderHeartbeat heartbeat;
        private int committedBatchCount;
        private int proxyResultCount;

        FloodingGateway() {
            this("g1");
        }

        FloodingGateway(String gatewayId) {
            SimulatedProcess process = world.startProcess(gatewayId);
            process.createNetwork(new Identity(Identity.Role.GATEWAY, gatewayId))
                    .connect(
                            process,
                            leader.getGatewayAddress(),
                            new Identity(Identity.Role.REPLICA, leader.getId()),
                            Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                            this);
            group.waitUntil("a heartbeat", () -> heartbeat != null);
        }

        void sendBatches(int count) {
            for (int batchId = 1; batchId <= count; batchId++) {
                List<LinkState> links = List.of(new LinkState("A", batchId % 2 == 1, false));
                connection.send(BinaryCodec.encode(
                        new ReportBatch(heartbeat.term(), heartbeat.catalogId(), batchId, List.of(), false, links)));
            }
        }

        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
        }

        @Override
        public void onFrame(byte[] payload) {
            switch (BinaryCodec.decode(payload, ReplicaToGateway.class)) {
                case ReplicaToGateway.LeaderHeartbeat message -> heartbeat = message;
                case ReplicaToGateway.BatchCommitted message -> committedBatchCount++;
                case ReplicaToGateway.ProxyResult message -> proxyResultCount++;
                default -> {}
            }
        }

        @Override
        public void onClose(String reason) {
            throw new AssertionError("the connection closed: " + reason);
        }
    }
}
