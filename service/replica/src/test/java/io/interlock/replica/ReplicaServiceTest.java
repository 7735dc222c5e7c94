package io.interlock.replica;

import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.archive.Archive;
import io.interlock.archive.JournalQuery;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.http.JournalRecord;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.ReplicationStatus;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three simulated replicas without gateways, so every reading is unknown and every close is a logged refusal. */
class ReplicaServiceTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addSource("G", "bus")
            .addBreaker("Q0", "bus", "bay", Position.OPEN)
            .buildDefinition();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, MODEL, RuleModes.DEFAULTS);
    private SimulatedReplica leader;
    private SimulatedReplica follower;

    @BeforeEach
    void waitUntilReady() {
        group.waitUntil("ready replicas", group::areAllReady);
        leader = group.getLeader();
        follower = group.getFollowers().getFirst();
    }

    @Test
    void replaysARetryOnAnyReplicaAndRejectsAnotherBodyWithTheSameKey() {
        Decision first = decideCommand(follower, "alice", "key", Action.CLOSE);

        assertThat(first.replayed()).isFalse();
        assertThat(decideCommand(leader, "alice", "key", Action.CLOSE)).isEqualTo(first.markReplayed());
        group.waitUntil("an archived receipt", () -> leader.getArchive().findReceipt("alice", "key") != null);
        assertThat(decideCommand(leader, "bob", "key", Action.CLOSE).decisionId())
                .isNotEqualTo(first.decisionId());
        assertThat(decideCommand(follower, "alice", "key", Action.CLOSE)).isEqualTo(first.markReplayed());
        assertRejected(submitCommand(follower, "alice", "key", Action.OPEN), Rejection.Kind.CONFLICT);
    }

    @Test
    void repeatsAConflictForADelayedCopyAfterTheStateAndTheLeaderHaveChanged() {
        SwitchingOrder order = (SwitchingOrder) group.awaitResult(submitRequest(
                leader,
                "alice",
                new OrderRequest.CreateOrder(
                        null, "Supply", List.of(new OrderStep("Q0", Action.CLOSE, false, null)), true, List.of())));
        Request start = new OrderRequest.StartOrder("start", order.id(), false);
        assertRejected(submitRequest(follower, "alice", start), Rejection.Kind.CONFLICT);
        group.awaitResult(submitRequest(leader, "bob", new OrderRequest.ApproveOrder(null, order.id())));

        assertRejected(submitRequest(leader, "alice", start), Rejection.Kind.CONFLICT);
        group.awaitResult(leader.getService().transferLeadership(follower.getId()));
        assertRejected(submitRequest(follower, "alice", start), Rejection.Kind.CONFLICT);

        assertThat(group.awaitResult(
                        submitRequest(follower, "alice", new OrderRequest.StartOrder("new", order.id(), false))))
                .isInstanceOfSatisfying(
                        SwitchingOrder.class,
                        started -> assertThat(started.state().isActive()).isTrue());
    }

    @Test
    void staysReadyDuringAShortElectionButNotWithoutAQuorum() {
        group.isolateReplica(follower);

        group.waitUntil(
                "a leader timeout", () -> follower.getService().getStatus().leaderId() == null);
        assertThat(follower.isReady()).isTrue();

        world.runFor(MILLISECONDS.toNanos(1_000));
        assertThat(follower.isReady()).isFalse();
        assertThat(follower.getService().getStatus().detail()).startsWith("no quorum");
    }

    @Test
    void raisesAClearedAlarmOnlyWhenTheReplicaIsLostAgain() {
        follower.cutPower();
        world.runFor(SECONDS.toNanos(7));
        Request clearing = new Request.ClearAlarm(null, listAlarms().getFirst().id(), "planned work", null);
        Stream.of("alice", "bob").forEach(user -> group.awaitResult(submitRequest(leader, user, clearing)));
        world.runFor(SECONDS.toNanos(7));
        assertThat(listAlarms()).isEmpty();

        follower.start();
        world.runFor(SECONDS.toNanos(3));
        follower.cutPower();
        world.runFor(SECONDS.toNanos(7));
        assertThat(listAlarms()).map(Alarm::state).containsExactly(Alarm.State.ACTIVE);
    }

    @Test
    void raisesAnAlarmWhileAReplicaIsLost() {
        world.runFor(SECONDS.toNanos(7));
        assertThat(listAlarms()).isEmpty();
        follower.cutPower();
        world.runFor(SECONDS.toNanos(7));
        assertThat(listAlarms())
                .extracting(Alarm::code, Alarm::state, Alarm::elements)
                .containsExactly(tuple(AlarmCode.REPLICA_LOST, Alarm.State.ACTIVE, List.of(follower.getId())));

        follower.start();
        world.runFor(SECONDS.toNanos(3));

        assertThat(listAlarms()).map(Alarm::state).containsExactly(Alarm.State.WITHDRAWN);
    }

    @Test
    void replaysOnEveryReplicaTheStatesThatTwoLeadersDecidedOn() {
        Map<Long, StateSnapshot> expectedByVersion = new TreeMap<>();
        recordDecisionStates("first", expectedByVersion);
        SimulatedReplica deposed = leader;
        deposed.cutPower();
        group.waitUntil("another leader", () -> group.findLeader().isPresent());
        leader = group.getLeader();
        deposed.start();
        group.waitUntil("ready replicas", group::areAllReady);
        recordDecisionStates("second", expectedByVersion);

        assertThat(expectedByVersion).hasSizeGreaterThan(30);
        for (SimulatedReplica replica : group.getReplicas()) {
            expectedByVersion.forEach((version, expected) -> assertThat(group.<StateSnapshot>awaitResult(
                            replica.getService()
                                    .queryHistory(
                                            "alice",
                                            replayer -> replayer.queryState(version, InterlockState::createSnapshot))))
                    .isEqualTo(expected));
        }
    }

    /** Keeps the state that was read before each decision, unless another entry came between the two. */
    private void recordDecisionStates(String keyPrefix, Map<Long, StateSnapshot> snapshotsByVersion) {
        for (int index = 0; index < 20; index++) {
            group.awaitResult(leader.getService()
                    .submitRequest(new Submission(
                            "bob",
                            new Request.AddTag(keyPrefix + index, TagKind.DO_NOT_OPERATE, "Q0", null, null, "note"))));
            StateSnapshot snapshot = group.awaitResult(
                    leader.getService().queryVersion("alice", QueryClass.INTERACTIVE, InterlockState::createSnapshot));
            if (decideCommand(leader, "alice", keyPrefix + index, Action.CLOSE).networkVersion()
                    == snapshot.version()) {
                snapshotsByVersion.put(snapshot.version(), snapshot);
            }
        }
    }

    private List<Alarm> listAlarms() {
        return group.awaitResult(
                leader.getService().queryVersion("alice", QueryClass.INTERACTIVE, InterlockState::getListedAlarms));
    }

    @Test
    void rebuiltReplicaHasTheCompactedDecisionsWhenItBecomesReady() {
        List<Decision> decisions = decideCommands(leader, "key", 500);

        follower.cutPower();
        follower.wipeDisk();
        follower.start();
        group.waitUntil("a rebuilt replica", follower::isReady);

        assertThat(follower.getArchive().findDecision(decisions.getFirst().decisionId()))
                .isEqualTo(decisions.getFirst());
        assertThat(group.awaitResult(follower.getService().queryArchive(SYSTEM_USER, Archive::verifyHashChain)))
                .isEqualTo(group.awaitResult(leader.getService().queryArchive(SYSTEM_USER, Archive::verifyHashChain)));
    }

    /** The other replica lost only its log, and joins through the restore entry or through a later snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void forcedRecoveryRemovesArchiveEntriesBeyondTheRecoveredLog(int laterDecisionCount) {
        Decision permitted = decideCommand(leader, "alice", "permitted", Action.OPEN);
        group.waitUntil("an archived permit", () -> follower.getArchive().findReceipt("alice", "permitted") != null);
        Map<String, byte[]> recoveredLog = follower.getLogStorage().copyFiles();
        group.awaitResult(submitRequest(leader, "alice", new Request.CancelPermit("cancel", permitted.permitId())));
        List<Decision> lostDecisions = decideCommands(leader, "lost", 10);
        for (SimulatedReplica replica : group.getReplicas()) {
            group.awaitResult(replica.getService().queryArchive(SYSTEM_USER, Archive::getLastVersion));
        }
        group.getReplicas().forEach(replica -> replica.getProcess().kill());
        follower.getLogStorage().replaceFiles(recoveredLog);
        leader.getLogStorage().replaceFiles(Map.of());

        ReplicatedLogs.forceRecovery(follower.getLogStorage(), SimulatedReplicaGroup.INCARNATION + 1);
        follower.start();
        group.waitUntil("a ready survivor", follower::isReady);
        List<Decision> laterDecisions = decideCommands(follower, "later", laterDecisionCount);
        leader.start();
        group.waitUntil("a second ready replica", leader::isReady);

        for (SimulatedReplica replica : List.of(follower, leader)) {
            Archive archive = group.awaitResult(replica.getService().queryArchive(SYSTEM_USER, Function.identity()));
            assertThat(laterDecisions)
                    .allMatch(decision -> decision.equals(archive.findDecision(decision.decisionId())));
            assertThat(lostDecisions).allMatch(decision -> archive.findDecision(decision.decisionId()) == null);
            assertThat(archive.findReceipt("alice", "cancel")).isNull();
            assertThat(archive.findEndedPermit(permitted.permitId()).state()).isEqualTo(PermitState.EXPIRED);
            assertThat(archive.verifyHashChain())
                    .isEqualTo(follower.getArchive().verifyHashChain());
        }
    }

    @Test
    void repeatsOnlyRequestsWithAKeyAtTheNextLeader() {
        group.runOnLeaderCommit(entry -> entry.content() instanceof EntryContent.Answer, SimulatedReplica::cutPower);

        CompletableFuture<Resource> withoutKey =
                submitRequest(follower, "alice", new Request.AddTag(null, TagKind.HOLD, null, "bay", null, "work"));
        CompletableFuture<Resource> withKey = submitCommand(follower, "alice", "key", Action.CLOSE);

        assertFailed(withoutKey, ServiceException.Kind.UNAVAILABLE);
        assertThat(group.awaitResult(withKey)).isInstanceOf(Decision.class);
        assertThat(group.awaitResult(follower.getService()
                        .queryState(SYSTEM_USER, Consistency.LINEARIZABLE, InterlockState::getTags)))
                .hasSize(1);
    }

    @Test
    void isolatedLeaderNeitherDecidesNorRejectsNorReads() {
        group.isolateReplica(leader);

        List<CompletableFuture<?>> calls = List.of(
                submitRequest(leader, "alice", new Request.Dispatch("dispatch", "permit of the next leader")),
                submitCommand(leader, "alice", "key", Action.CLOSE),
                leader.getService().findDecision(SYSTEM_USER, "decision of the next leader"),
                leader.getService().authenticateToken("token of the next leader"));

        calls.forEach(call -> assertFailed(call, ServiceException.Kind.UNAVAILABLE));
        assertThat(leader.getService().getStatus().hasQuorum()).isFalse();
        assertFailed(
                leader.getService().queryVersion(SYSTEM_USER, QueryClass.INTERACTIVE, InterlockState::getVersion),
                ServiceException.Kind.UNAVAILABLE);
    }

    @Test
    void floodingUserIsShedWhileOtherUsersAndBreakerOpeningsPass() {
        int limit = ReplicaSettings.DEFAULT_MAX_PENDING_REQUESTS_PER_USER;
        List<CompletableFuture<Resource>> flood = IntStream.rangeClosed(0, limit)
                .mapToObj(index -> submitCommand(leader, "alice", "key" + index, Action.CLOSE))
                .toList();

        CompletableFuture<Resource> opening = submitCommand(leader, "alice", "opening", Action.OPEN);
        decideCommand(leader, "bob", "key", Action.CLOSE);

        assertThat(opening).isCompleted();
        assertThat(flood.stream().filter(CompletableFuture::isDone).count()).isLessThan(100);
        assertFailed(flood.getLast(), ServiceException.Kind.OVERLOADED);
        assertThat(group.awaitResult(flood.get(limit - 1))).isInstanceOf(Decision.class);
    }

    @Test
    void newTokenWorksAtOnceOnEveryReplicaUntilItIsRevoked() {
        Token token = (Token) group.awaitResult(
                submitRequest(leader, "bob", new Request.IssueOwnToken(null, "laptop", Tokens.hashToken("secret"))));
        assertThat(group.awaitResult(follower.getService().authenticateToken("secret")))
                .map(User::name)
                .contains("bob");

        group.awaitResult(submitRequest(leader, "bob", new Request.RevokeToken(null, token.id())));
        group.awaitResult(
                follower.getService().queryState(SYSTEM_USER, Consistency.LINEARIZABLE, InterlockState::getVersion));

        assertThat(group.awaitResult(follower.getService().authenticateToken("secret")))
                .isEmpty();
    }

    @Test
    void activatesAValidModelAndRejectsAnInvalidOne() {
        EncodedModel model = ModelCodec.encodeModel(new TestNetworkBuilder()
                .addBreaker("Q1", "bus", "bay", Position.OPEN)
                .buildDefinition());

        assertRejected(
                submitRequest(
                        follower, "alice", new Request.ProposeModel(null, new EncodedModel("hash", "AAAA"), "broken")),
                Rejection.Kind.INVALID);
        AdminChange change = (AdminChange)
                group.awaitResult(submitRequest(follower, "alice", new Request.ProposeModel(null, model, "new bay")));
        group.awaitResult(submitRequest(leader, "bob", new Request.ApproveChange(null, change.id(), null)));

        assertThat(group.awaitResult(follower.getService()
                        .queryVersion(SYSTEM_USER, QueryClass.INTERACTIVE, InterlockState::getEncodedModel)))
                .isEqualTo(model);
    }

    @Test
    void restartDoesNotReplayAModelUpdate() {
        EncodedModel model = ModelCodec.encodeModel(new TestNetworkBuilder()
                .addBreaker("Q1", "bus", "bay", Position.OPEN)
                .buildDefinition());
        AdminChange change = (AdminChange)
                group.awaitResult(submitRequest(leader, "alice", new Request.ProposeModel(null, model, "new bay")));
        group.awaitResult(submitRequest(leader, "bob", new Request.ApproveChange(null, change.id(), null)));
        world.runFor(MILLISECONDS.toNanos(2_000));
        List<SimulatedReplica> replayingReplicas = new ArrayList<>();
        group.runOnCommit(entry -> entry.content() instanceof EntryContent.Answer, replayingReplicas::add);

        follower.cutPower();
        follower.start();
        group.waitUntil("a restarted replica", follower::isReady);

        assertThat(replayingReplicas).isEmpty();
        assertThat(group.awaitResult(follower.getService()
                        .queryVersion(SYSTEM_USER, QueryClass.INTERACTIVE, InterlockState::getEncodedModel)))
                .isEqualTo(model);
    }

    @Test
    void unexpectedExceptionWhileDecidingFailsOnlyThatRequest() {
        CompletableFuture<Resource> earlier = submitCommand(leader, "alice", "earlier", Action.CLOSE);
        CompletableFuture<Resource> malformed =
                submitRequest(leader, "alice", new Request.ProposeChange(null, null, "no action"));
        CompletableFuture<Resource> later = submitCommand(leader, "alice", "later", Action.CLOSE);

        assertFailed(malformed, ServiceException.Kind.UNAVAILABLE);
        assertThat(((Decision) group.awaitResult(later)).networkVersion())
                .isEqualTo(((Decision) group.awaitResult(earlier)).networkVersion() + 1);
        assertThat(leader.getCount("interlock.sequencer.errors")).isOne();
    }

    @Test
    void journalsAChangeOfMembersWithItsUser() {
        String removedId = group.getFollowers().getLast().getId();
        assertRejected(follower.getService().removeMember("admin1", "r9"), Rejection.Kind.INVALID);
        group.awaitResult(follower.getService().removeMember("admin2", removedId));
        group.awaitResult(
                follower.getService().addMember("admin1", removedId, SimulatedReplica.formatPeerAddress(removedId)));
        decideCommand(follower, "alice", "key", Action.CLOSE);

        assertThat(group.awaitResult(follower.getService()
                                .queryArchive("alice", archive -> archive.searchJournal(JournalQuery.ALL, null)))
                        .records())
                .filteredOn(record -> record.kind() == JournalRecord.Kind.ADMINISTRATION)
                .map(record -> record.event() + " " + record.user() + " "
                        + record.text().split(" at ", -1)[0])
                .containsExactly(
                        "REQUESTED admin1 Removal of replica r9.",
                        "REQUESTED admin2 Removal of replica " + removedId + ".",
                        "APPLIED admin2 Removal of replica " + removedId + ".",
                        "REQUESTED admin1 Membership of replica " + removedId,
                        "APPLIED admin1 Membership of replica " + removedId);
    }

    @Test
    void replacesAMemberAndTransfersLeadershipThroughAFollower() {
        SimulatedReplica replacement = group.addMachine("r4");
        replacement.start();

        group.awaitResult(follower.getService().addMember("admin1", "r4", SimulatedReplica.formatPeerAddress("r4")));
        group.waitUntil("a ready replacement", replacement::isReady);
        assertRejected(follower.getService().removeMember("admin1", leader.getId()), Rejection.Kind.INVALID);
        group.awaitResult(follower.getService().transferLeadership(null));
        group.waitUntil(
                "another leader",
                () -> group.areAllReady()
                        && group.findLeader()
                                .filter(next -> !next.equals(leader))
                                .isPresent());
        group.awaitResult(follower.getService().removeMember("admin1", leader.getId()));

        decideCommand(replacement, "alice", "key", Action.CLOSE);
        // A replica publishes its status on the next consensus tick.
        world.runFor(MILLISECONDS.toNanos(10));
        assertThat(replacement.getService().getStatus().members())
                .extracting(ReplicationStatus.Member::replicaId)
                .hasSize(3)
                .doesNotContain(leader.getId());
    }

    private CompletableFuture<Resource> submitRequest(SimulatedReplica replica, String user, Request request) {
        return replica.getService().submitRequest(new Submission(user, request));
    }

    private CompletableFuture<Resource> submitCommand(
            SimulatedReplica replica, String user, String requestId, Action action) {
        return submitRequest(replica, user, new Request.Command(requestId, "Q0", action, false, null, false));
    }

    private Decision decideCommand(SimulatedReplica replica, String user, String requestId, Action action) {
        return (Decision) group.awaitResult(submitCommand(replica, user, requestId, action));
    }

    private List<Decision> decideCommands(SimulatedReplica replica, String requestIdPrefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> decideCommand(replica, "alice", requestIdPrefix + index, Action.CLOSE))
                .toList();
    }

    private void assertRejected(CompletableFuture<?> call, Rejection.Kind expectedKind) {
        assertThatThrownBy(() -> group.awaitResult(call))
                .cause()
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        error -> assertThat(error.getRejection().kind()).isEqualTo(expectedKind));
    }

    private void assertFailed(CompletableFuture<?> call, ServiceException.Kind expectedKind) {
        assertThatThrownBy(() -> group.awaitResult(call))
                .cause()
                .isInstanceOfSatisfying(
                        ServiceException.class,
                        error -> assertThat(error.getKind()).isEqualTo(expectedKind));
    }

    @Test
    void transfersLeadershipToTheTargetThroughAnyReplica() {
        for (SimulatedReplica entry : group.getReplicas()) {
            for (SimulatedReplica target : group.getReplicas()) {
                group.awaitResult(entry.getService().transferLeadership(target.getId()));

                assertThat(entry.getService().getStatus().leaderId()).isEqualTo(target.getId());
                world.runFor(MILLISECONDS.toNanos(50));
            }
        }
        assertRejected(follower.getService().transferLeadership("r9"), Rejection.Kind.INVALID);
    }

    @Test
    void confirmsARepeatedRemovalButRejectsAnUnknownReplica() {
        group.awaitResult(leader.getService().addMember("admin1", "r4", SimulatedReplica.formatPeerAddress("r4")));
        world.runFor(MILLISECONDS.toNanos(50));

        for (String replicaId : List.of("r4", "r4", follower.getId(), follower.getId())) {
            group.awaitResult(leader.getService().removeMember("admin1", replicaId));
        }

        world.runFor(MILLISECONDS.toNanos(10));
        assertThat(leader.getService().getStatus().members()).hasSize(2);
        assertRejected(leader.getService().removeMember("admin1", "r9"), Rejection.Kind.INVALID);
    }

    @Test
    void floodOfStudiesIsShedWithoutAffectingOtherUsersOrPreviews() {
        List<CompletableFuture<Long>> flood = Stream.generate(
                        () -> leader.getService().queryVersion("alice", QueryClass.STUDY, InterlockState::getVersion))
                .limit(1_000)
                .toList();
        CompletableFuture<Long> preview =
                leader.getService().queryVersion("alice", QueryClass.INTERACTIVE, InterlockState::getVersion);
        CompletableFuture<Long> otherStudy =
                leader.getService().queryVersion("bob", QueryClass.STUDY, InterlockState::getVersion);

        group.awaitResult(CompletableFuture.allOf(preview, otherStudy));

        assertThat(flood)
                .filteredOn(query -> !query.isCompletedExceptionally())
                .hasSize(QueryClass.STUDY.getMaxPendingPerUser());
    }
}
