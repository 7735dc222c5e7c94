package io.interlock.systemtests.simulation;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.testing.KnownBugs;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.simulator.recording.FieldEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Executions that each break a simpler design. The promise checkers of the cluster run throughout. */
class ScriptedExecutionTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 5, RuleModes.DEFAULTS);
    private final SimulatedReplicaGroup group = cluster.group;
    private int requestCount;

    @Test
    void failoverExpiresNoPermitAndNoReading() {
        String permitId = submitClose("A.SPARE", false).permitId();
        int linkEventCount = cluster.log.listChanges(StationLink.class).size();

        group.getLeader().getProcess().kill();
        cluster.runForMs(1_000);
        group.getLeader().getProcess().pause();
        cluster.getGatewayProcess("g1").kill();
        cluster.runForMs(25_000);

        assertThat(cluster.log.listChanges(StationLink.class).stream().skip(linkEventCount))
                .allMatch(link -> link.status() == StationLink.Status.FRESH);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void readShowsNoOutdatedReadingWhileTheLeaderLogsNothing() {
        cluster.impairStation("A", true, 0);
        cluster.runForMs(1_600);
        group.addObserver(new LogObserver() {
            @Override
            public boolean dropsAppends(String replicaId) {
                return true;
            }
        });
        cluster.runForMs(600);

        CompletableFuture<Reading> read = group.getFollowers()
                .getFirst()
                .getService()
                .queryState(
                        SYSTEM_USER,
                        ReplicaService.Consistency.LINEARIZABLE,
                        state -> state.getPointStatus("A.SPARE").reading());
        cluster.runForMs(50);

        boolean isKnown = read.state() == Future.State.SUCCESS && read.join() == Reading.OPEN;
        KnownBugs.expectFailure("old-reading-in-read", () -> assertThat(isKnown).isFalse());
    }

    @Test
    void deliversOpeningsThatAreDispatchedWhileTheStationReconnects() {
        for (String device : List.of("A.SPARE", "A.PROBE", "A.EARLY_PROBE")) {
            submitClose(device, true);
            cluster.runForMs(3_000);
            cluster.dropStationLinks("A", null);
            Decision opening = submitToLeader(
                    new Submission("alice", new Request.Command(device, device, Action.OPEN, false, null, true)));
            cluster.runForMs(4_000);

            assertThat(getPermitState(opening.permitId())).isEqualTo(PermitState.COMPLETED);
        }
    }

    @Test
    void warmUpDelaysReadinessExceptAfterAnOutage() {
        SimulatedReplica follower = group.getFollowers().getFirst();
        follower.cutPower();
        follower.startWarmingUp();
        cluster.runForMs(3_000);

        assertThat(follower.getService().getStatus().detail()).isEqualTo("warming up");
        assertThat(follower.isReady()).isFalse();

        group.getReplicas().forEach(SimulatedReplica::cutPower);
        group.getReplicas().forEach(SimulatedReplica::startWarmingUp);
        cluster.runForMs(3_000);

        assertThat(group.areAllReady()).isTrue();
    }

    @Test
    void slowCheckSoonAfterAnOutageDoesNotDelayRequestsOnceStationsAreFresh() {
        restartAllReplicas();
        cluster.waitUntilHealthy();
        group.getLeader().setDecisionDurationMs(30);
        submitClose("A.SPARE", false);
        group.getLeader().setDecisionDurationMs(0);

        long startNs = cluster.world.getTimeNs();
        submitClose("A.PROBE", false);

        assertThat(Duration.ofNanos(cluster.world.getTimeNs() - startNs)).isLessThan(Duration.ofMillis(250));
    }

    @Test
    void archiveVerificationDelaysReadiness() {
        SimulatedReplica follower = group.getFollowers().getFirst();
        CompletableFuture<Void> verification = new CompletableFuture<>();
        follower.cutPower();
        follower.startVerifyingArchive(verification);
        cluster.runForMs(3_000);

        assertThat(follower.getService().getStatus().detail()).isEqualTo("verifying the archive");
        assertThat(follower.isReady()).isFalse();

        verification.complete(null);
        assertThat(follower.isReady()).isTrue();
    }

    @Test
    void permitExpiresInRealTimeWhileAllReplicasArePaused() {
        String permitId = submitClose("A.SPARE", false).permitId();
        CompletableFuture<Resource> queuedDispatch = group.getLeader()
                .getService()
                .submitRequest(new Submission("alice", new Request.Dispatch("queued", permitId)));

        group.getReplicas().forEach(replica -> replica.getProcess().pause());
        cluster.runForMs(30_100);
        group.getReplicas().forEach(replica -> replica.getProcess().resume());
        cluster.waitUntilHealthy();

        assertThat(queuedDispatch).isCompletedExceptionally();
        assertRefused(dispatchPermit(permitId), ReasonCode.PERMIT_EXPIRED);
    }

    @Test
    void changeThatTheDeadLeaderDidNotCommitReachesItsSuccessor() {
        SimulatedReplica firstLeader = group.getLeader();
        group.runOnAppend(
                entry -> entry.content() instanceof EntryContent.Telemetry telemetry
                        && telemetry.reports().stream()
                                .anyMatch(report -> !report.changes().isEmpty()),
                SimulatedReplica::cutPower);

        cluster.moveDevice("A.SPARE", Indication.CLOSED);
        cluster.runForMs(3_000);

        assertThat(firstLeader.getProcess().isAlive()).isFalse();
        assertRefused(submitClose("A.SPARE", false), ReasonCode.ALREADY_IN_POSITION);
    }

    @Test
    void gapChangesSectionVersionsUnlessTheOtherGatewayCoveredIt() {
        String coveredPermitId = submitClose("A.PROBE", false).permitId();
        String bridgedPermitId = submitClose("B.PROBE", false).permitId();
        cluster.world.partition("A", "g1");
        cluster.dropStationLinks("A", "g1");
        SimulatedCluster.GATEWAYS.forEach(gateway -> cluster.world.partition("B", gateway));
        cluster.dropStationLinks("B", null);

        for (Indication position : List.of(Indication.BAD_QUALITY, Indication.OPEN)) {
            cluster.runForMs(50);
            cluster.moveDevice("A.Q8", position);
            cluster.moveDevice("B.Q8", position);
        }
        cluster.runForMs(50);
        cluster.world.heal();
        cluster.runForMs(3_000);

        assertThat(dispatchPermit(coveredPermitId).outcome()).isEqualTo(Outcome.DISPATCHED);
        assertRefused(dispatchPermit(bridgedPermitId), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void leaderThatJumpsAndCommitsNothingLeavesNoWatermarkInTheFuture() {
        List<SimulatedReplica> isolatedLeaders = new ArrayList<>();
        group.runOnAppend(
                entry -> entry.content() instanceof EntryContent.NewTerm newTerm && newTerm.hasJumped(), leader -> {
                    group.isolateReplica(leader);
                    isolatedLeaders.add(leader);
                });
        restartAllReplicas();
        group.waitUntil("a jump", () -> !isolatedLeaders.isEmpty());
        cluster.runForMs(500);
        isolatedLeaders.getFirst().cutPower();
        isolatedLeaders.getFirst().wipeDisk();
        cluster.world.heal();
        group.waitUntil("a new leader", cluster::hasFreshLeader);

        cluster.impairStation("A", true, 0);
        cluster.runForMs(2_010);

        assertRefused(submitClose("A.SPARE", false), ReasonCode.POSITION_UNKNOWN);
    }

    @Test
    void boundOlderThanTheLastLoggedTermCountsAsNone() {
        String permitId = submitClose("A.SPARE", false).permitId();
        cluster.runForMs(500);
        long firstTerm = group.getLeader().getService().getStatus().term();
        group.addObserver(new LogObserver() {
            @Override
            public boolean dropsMessage(String receiverId, Supplier<PeerMessage> message) {
                return message.get() instanceof PeerMessage.ClockResponse response && response.term() == firstTerm + 1;
            }
        });
        group.runOnLeaderCommit(entry -> entry.content() instanceof EntryContent.NewTerm, SimulatedReplica::cutPower);

        group.getLeader().cutPower();
        cluster.runForMs(3_000);

        assertRefused(dispatchPermit(permitId), ReasonCode.PERMIT_EXPIRED);
    }

    @Test
    void boundOfATermThatJumpedAndLoggedNothingIsNotContinued() {
        String permitId = submitClose("A.SPARE", false).permitId();
        SimulatedReplica jumper = group.getFollowers().getFirst();
        long jumpTerm = group.getLeader().getService().getStatus().term() + 1;
        Set<String> receiversOfJumpedClock = new HashSet<>();
        group.addObserver(new LogObserver() {
            @Override
            public boolean dropsAppends(String replicaId) {
                return replicaId.equals(jumper.getId());
            }

            @Override
            public boolean dropsMessage(String receiverId, Supplier<PeerMessage> message) {
                if (!(message.get() instanceof PeerMessage.ClockResponse response)) {
                    return false;
                }
                if (response.term() == jumpTerm) {
                    receiversOfJumpedClock.add(receiverId);
                }
                return receiverId.equals(jumper.getId());
            }
        });
        jumper.cutPower();
        jumper.start();
        cluster.runForMs(1_000);

        var unused = group.getLeader().getService().transferLeadership(jumper.getId());
        cluster.runForMs(200);
        assertThat(jumper.getCount("interlock.log.time.jumps")).isOne();
        assertThat(receiversOfJumpedClock).hasSize(group.getReplicas().size() - 1);
        jumper.cutPower();
        cluster.runForMs(500);

        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void successorThatFailsAtItsFirstCommitCausesNoJumpOfLogTime() {
        String permitId = submitClose("A.SPARE", false).permitId();
        cluster.runForMs(500);
        group.runOnLeaderCommit(entry -> entry.content() instanceof EntryContent.NewTerm, SimulatedReplica::cutPower);

        group.getLeader().cutPower();
        cluster.runForMs(1_500);

        assertThat(group.getReplicas())
                .filteredOn(replica -> !replica.getProcess().isAlive())
                .hasSize(2);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void leaderThatNeverProbedItsPredecessorContinuesFromTheBoundOfAPeer() {
        String permitId = submitClose("A.SPARE", false).permitId();
        SimulatedReplica first = group.getLeader();
        first.getProcess().pause();
        cluster.runForMs(400);
        SimulatedReplica second = group.getLeader();

        second.getProcess().pause();
        first.getProcess().resume();
        cluster.runForMs(1_500);

        assertThat(group.getLeader()).isEqualTo(first).isNotEqualTo(second);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void jumpOfLogTimeDoesNotEndACommandInTheField() {
        String permitId = submitClose("A.Q9", true).permitId();
        cluster.runForMs(100);

        for (int jumpCount = 0; jumpCount < 2; jumpCount++) {
            restartAllReplicas();
            cluster.waitUntilHealthy();
        }

        assertThat(cluster.field.getDeviceState("A.Q9").operating()).isTrue();
        assertThat(getPermitState(permitId)).isEqualTo(PermitState.DISPATCHED);
        assertThat(submitClose("C.Q8", false).outcome()).isEqualTo(Outcome.REFUSED);
        cluster.runForMs(18_000);
        assertThat(getPermitState(permitId)).isEqualTo(PermitState.COMPLETED);
    }

    @Test
    void earthingCompletesThroughFailoversWhileAnotherOperatorTriesToEnergize() {
        assertThat(submitToLeader(createClose("bob", "B.Q9", false)).outcome()).isEqualTo(Outcome.PERMITTED);
        assertRefused(submitClose("A.Q8", true), ReasonCode.EARTH_NOT_ISOLATED);
        cluster.runForMs(30_010);

        String permitId = submitClose("A.Q8", false).permitId();
        killLeaderAndAssertEnergizingIsRefused();
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
        killLeaderAndAssertEnergizingIsRefused();

        assertThat(getPermitState(permitId)).isEqualTo(PermitState.COMPLETED);
        assertThat(cluster.field.getDeviceState("A.Q8").closed()).isTrue();
    }

    @Test
    void successorDeliversTheDispatchThatTheDeadLeaderOnlyCommitted() {
        SimulatedReplica follower = group.getFollowers().getFirst();
        group.runOnLeaderCommit(ScriptedExecutionTest::isAnswer, SimulatedReplica::cutPower);

        Decision decision =
                (Decision) group.awaitResult(follower.getService().submitRequest(createClose("A.SPARE", true)));
        cluster.runForMs(500);

        assertThat(group.getReplicas())
                .filteredOn(replica -> !replica.getProcess().isAlive())
                .hasSize(1);
        assertThat(getPermitState(decision.permitId())).isEqualTo(PermitState.COMPLETED);
        assertThat(countStartedCommands()).isOne();
    }

    @Test
    void stationThatExecutesAndRestartsNeitherRepeatsNorDeniesTheCommand() {
        cluster.impairStation("A", true, 0);
        String permitId = submitClose("A.SPARE", true).permitId();
        cluster.runForMs(200);
        cluster.moveDevice("A.SPARE", Indication.OPEN);

        cluster.restartStation("A", 100);
        cluster.impairStation("A", false, 0);
        cluster.runForMs(600);
        group.getLeader().getProcess().kill();
        cluster.runForMs(10_000);

        assertThat(countStartedCommands()).isOne();
        assertThat(getPermitState(permitId)).isEqualTo(PermitState.IN_DOUBT);
    }

    @Test
    void dispatchHeldInPausedGatewaysIsNotExecutedLate() {
        SimulatedCluster.GATEWAYS.forEach(
                gateway -> cluster.getGatewayProcess(gateway).pause());
        String permitId = submitClose("A.SPARE", true).permitId();

        cluster.runForMs(2_500);
        SimulatedCluster.GATEWAYS.forEach(
                gateway -> cluster.getGatewayProcess(gateway).resume());
        cluster.runForMs(5_000);

        assertThat(countStartedCommands()).isZero();
        assertThat(getPermitState(permitId)).isEqualTo(PermitState.FAILED);
    }

    @Test
    void restoredBackupRevivesNoPermitAndAllowsForTheForgottenCommand() throws IOException {
        String permitId = submitClose("A.Q9", false).permitId();
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        group.awaitResult(group.getFollowers().getFirst().getService().createBackup())
                .writeTo(backup);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(100);

        for (SimulatedReplica replica : group.getReplicas()) {
            replica.getProcess().kill();
            cluster.log.rewindToSnapshot(
                    replica.restoreBackup(SimulatedReplicaGroup.INCARNATION + 1, backup.toByteArray()));
        }
        group.getReplicas().forEach(SimulatedReplica::start);
        cluster.waitUntilHealthy();

        assertThat(cluster.field.getDeviceState("A.Q9").operating()).isTrue();
        assertThat(getPermitState(permitId)).isEqualTo(PermitState.EXPIRED);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.REFUSED);
        assertRefused(submitClose("C.Q8", false), ReasonCode.EARTH_NOT_ISOLATED);
        assertThat(submitClose("C.SPARE", true).outcome()).isEqualTo(Outcome.DISPATCHED);
        group.waitUntil(
                "a command of the new incarnation",
                () -> cluster.field.getDeviceState("C.SPARE").closed());
        assertThat(cluster.log.listChanges(Decision.class))
                .extracting(Decision::decisionId)
                .doesNotHaveDuplicates();
    }

    @Test
    void forcedRecoveryStartsANewIncarnationThatEmptyReplicasJoin() {
        Decision permitted = submitClose("A.SPARE", false);
        SimulatedReplica survivor = group.getFollowers().getFirst();
        cluster.runForMs(5_000);

        group.getReplicas().forEach(SimulatedReplica::cutPower);
        group.getReplicas().stream()
                .filter(replica -> !replica.equals(survivor))
                .forEach(SimulatedReplica::wipeDisk);
        ReplicatedLogs.forceRecovery(survivor.getLogStorage(), SimulatedReplicaGroup.INCARNATION + 1);
        group.getReplicas().forEach(SimulatedReplica::start);
        cluster.waitUntilHealthy();

        assertThat(cluster.log.getState().getIncarnation()).isEqualTo(SimulatedReplicaGroup.INCARNATION + 1);
        assertRefused(dispatchPermit(permitted.permitId()), ReasonCode.PERMIT_EXPIRED);
        assertThat(group.getReplicas())
                .allSatisfy(replica -> assertThat(group.awaitResult(
                                replica.getService().findDecision(SYSTEM_USER, permitted.decisionId())))
                        .contains(permitted));
    }

    @Test
    void leaderStaysWhileNoReplicaReachesAGateway() {
        cluster.runForMs(1_000);
        long term = group.getLeader().getService().getStatus().term();

        group.getReplicas()
                .forEach(replica -> SimulatedCluster.GATEWAYS.forEach(
                        gateway -> cluster.world.partition(gateway, replica.getId())));
        cluster.runForMs(4_000);
        cluster.world.healWithBackoff();
        cluster.waitUntilHealthy();

        assertThat(group.getLeader().getService().getStatus().term()).isEqualTo(term);
    }

    @Test
    void leaderThatNoGatewayReachesHandsOverBeforeAStationTurnsUnknown() {
        cluster.runForMs(1_000);
        SimulatedReplica reachable = group.getFollowers().getLast();
        for (SimulatedReplica replica : group.getReplicas()) {
            if (!replica.equals(reachable)) {
                SimulatedCluster.GATEWAYS.forEach(gateway -> cluster.world.partition(gateway, replica.getId()));
            }
        }

        cluster.runForMs(4_000);

        assertThat(group.getLeader()).isSameAs(reachable);
        assertThat(reachable.getCount("interlock.station.losses")).isZero();
        assertThat(submitClose("A.SPARE", false).outcome()).isEqualTo(Outcome.PERMITTED);
    }

    @Test
    void gatewayThatAwaitsACatalogReconnectsAfterAPowerCut() {
        EncodedModel model = ModelCodec.encodeModel(
                SimulatedCluster.createNetwork().addNodes("new").buildDefinition());
        ReplicaService leader = group.getLeader().getService();
        AdminChange change = (AdminChange) group.awaitResult(
                leader.submitRequest(new Submission("alice", new Request.ProposeModel("propose", model, "new node"))));
        group.awaitResult(
                leader.submitRequest(new Submission("bob", new Request.ApproveChange("approve", change.id(), null))));

        group.getReplicas().forEach(SimulatedReplica::cutPower);
        group.getReplicas().forEach(SimulatedReplica::start);
        cluster.waitUntilHealthy();

        assertThat(submitClose("A.SPARE", false).outcome()).isEqualTo(Outcome.PERMITTED);
    }

    @Test
    void retryOfAnUncommittedDecisionGetsTheSuccessorsOutcome() {
        ReplicaService deposedLeader = group.getLeader().getService();
        Submission submission = createClose("A.TIE", false);
        group.runOnAppend(ScriptedExecutionTest::isAnswer, group::isolateReplica);
        List<CompletableFuture<Resource>> attempts =
                List.of(deposedLeader.submitRequest(submission), deposedLeader.submitRequest(submission));
        cluster.runForMs(600);

        assertThat(attempts).noneMatch(CompletableFuture::isDone);
        assertThat(submitClose("B.TIE", false).outcome()).isEqualTo(Outcome.PERMITTED);
        cluster.world.heal();

        List<Decision> decisions = attempts.stream()
                .map(attempt -> (Decision) group.awaitResult(attempt))
                .toList();
        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(decisions.getLast()).isEqualTo(decisions.getFirst().markReplayed());
    }

    private static boolean isAnswer(LogEntry entry) {
        return entry.content() instanceof EntryContent.Answer;
    }

    private static void assertRefused(Decision decision, ReasonCode expectedCode) {
        assertThat(decision.reasons()).extracting(Reason::code).contains(expectedCode);
    }

    private void restartAllReplicas() {
        group.getReplicas().forEach(replica -> replica.getProcess().kill());
        group.getReplicas().forEach(SimulatedReplica::start);
    }

    private void killLeaderAndAssertEnergizingIsRefused() {
        group.getLeader().getProcess().kill();
        for (int attempt = 0; attempt < 40; attempt++) {
            cluster.runForMs(500);
            for (String station : SimulatedCluster.STATIONS) {
                assertThat(submitToLeader(createClose("bob", station + ".Q9", true))
                                .outcome())
                        .isEqualTo(Outcome.REFUSED);
            }
        }
    }

    private Submission createClose(String device, boolean dispatch) {
        return createClose("alice", device, dispatch);
    }

    private Submission createClose(String user, String device, boolean dispatch) {
        return new Submission(
                user, new Request.Command("request-" + requestCount++, device, CLOSE, false, null, dispatch));
    }

    private Decision submitClose(String device, boolean dispatch) {
        return submitToLeader(createClose(device, dispatch));
    }

    private Decision dispatchPermit(String permitId) {
        return submitToLeader(new Submission("alice", new Request.Dispatch("request-" + requestCount++, permitId)));
    }

    private Decision submitToLeader(Submission submission) {
        return (Decision) group.awaitResult(group.getLeader().getService().submitRequest(submission));
    }

    private PermitState getPermitState(String permitId) {
        return group.awaitResult(group.getLeader().getService().findPermit(SYSTEM_USER, permitId))
                .orElseThrow()
                .state();
    }

    private long countStartedCommands() {
        return cluster.fieldEvents.stream()
                .filter(FieldEvent.CommandStarted.class::isInstance)
                .count();
    }
}
