package io.interlock.replica;

import static io.interlock.archive.ModelStore.CHUNK_LENGTH;
import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.ModelStore;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Models of several chunks, on three simulated replicas. */
class LargeModelTest {
    private static final ModelDefinition INITIAL_MODEL = createModel(1);
    private static final ModelDefinition NEXT_MODEL = createModel(2);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<LogEntry> appendedEntries = new ArrayList<>();
    private SimulatedReplicaGroup group;

    @Test
    void neitherEntriesNorSnapshotsContainTheModel() {
        startGroup(FormatLevel.NEWEST);
        assertThat(createSnapshot().length).isGreaterThan(2 * CHUNK_LENGTH);
        waitForReference();
        assertThat(createSnapshot().length).isLessThan(CHUNK_LENGTH / 4);

        AdminChange change = group.awaitResult(proposeModel(getFollower()));
        assertThat(createSnapshot().length).isLessThan(CHUNK_LENGTH / 4);
        approveChange(change);

        assertModelOnAllReplicas(NEXT_MODEL);
        assertThat(createSnapshot().length).isLessThan(CHUNK_LENGTH / 4);
        assertThat(appendedEntries).allMatch(entry -> BinaryCodec.encode(entry).length < CHUNK_LENGTH + 1_000);
    }

    @Test
    void uploadSurvivesTheLossOfTheLeaderAndARetryLogsNoChunk() {
        startGroup(FormatLevel.NEWEST);
        waitForReference();
        SimulatedReplica oldLeader = group.getLeader();
        SimulatedReplica follower = getFollower();
        group.runOnAppend(
                entry -> entry.content() instanceof EntryContent.ModelChunk,
                replica -> world.schedule(0, replica::cutPower));

        AdminChange change = group.awaitResult(proposeModel(follower));
        assertThat(oldLeader.getProcess().isAlive()).isFalse();
        oldLeader.start();
        group.waitUntil("ready replicas", group::areAllReady);
        long chunkCount = countChunks();

        assertThat(group.awaitResult(proposeModel(oldLeader))).isEqualTo(change);
        assertThat(countChunks()).isEqualTo(chunkCount);
        approveChange(change);
        assertModelOnAllReplicas(NEXT_MODEL);
    }

    @Test
    void rebuiltAndRestartedReplicasHaveTheActiveAndTheProposedModel() {
        startGroup(FormatLevel.NEWEST);
        waitForReference();
        AdminChange change = group.awaitResult(proposeModel(getFollower()));
        // Compacts the log, so that the rebuilt replica needs a snapshot.
        for (int index = 0; index < 300; index++) {
            group.awaitResult(submitRequest(
                    group.getLeader(),
                    "alice",
                    new Request.Command("key" + index, "Q0", Action.CLOSE, false, null, false)));
        }
        SimulatedReplica rebuilt = getFollower();
        rebuilt.cutPower();
        rebuilt.wipeDisk();
        rebuilt.start();
        group.waitUntil("a rebuilt replica", rebuilt::isReady);
        assertModelOnAllReplicas(INITIAL_MODEL);

        approveChange(change);
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        group.getReplicas().forEach(SimulatedReplica::start);
        group.waitUntil("ready replicas", group::areAllReady);

        assertModelOnAllReplicas(NEXT_MODEL);
    }

    @Test
    void backupRestoresTheActiveAndTheProposedModel() throws IOException {
        startGroup(FormatLevel.NEWEST);
        waitForReference();
        group.awaitResult(proposeModel(getFollower()));
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        group.awaitResult(getFollower().getService().createBackup()).writeTo(backup);

        for (SimulatedReplica replica : group.getReplicas()) {
            replica.getProcess().kill();
            var unused = replica.restoreBackup(SimulatedReplicaGroup.INCARNATION + 1, backup.toByteArray());
        }
        group.getReplicas().forEach(SimulatedReplica::start);
        group.waitUntil("ready replicas", group::areAllReady);

        assertModelOnAllReplicas(INITIAL_MODEL);
        assertThat(group.getLeader().getArchive().getModelStore().loadModel(createReference(NEXT_MODEL)))
                .isEqualTo(NEXT_MODEL);
    }

    @Test
    void replayLoadsAReplacedModelFromTheArchive() {
        startGroup(FormatLevel.NEWEST);
        waitForReference();
        long version = queryState(getFollower(), InterlockState::getVersion);
        approveChange(group.awaitResult(proposeModel(getFollower())));
        SimulatedReplica follower = getFollower();
        world.runFor(SECONDS.toNanos(2));
        follower.cutPower();
        follower.start();
        group.waitUntil("a restarted replica", follower::isReady);

        ModelDefinition replayed = group.awaitResult(follower.getService()
                .queryHistory(
                        SYSTEM_USER,
                        replayer -> replayer.queryState(
                                version, state -> state.getModel().getDefinition())));

        assertThat(replayed).isEqualTo(INITIAL_MODEL);
    }

    @Test
    void rejectsAReferenceWithAMissingChunkEvenIfTheModelIsCached() {
        startGroup(FormatLevel.NEWEST);
        EncodedModel reference =
                new EncodedModel(ModelCodec.encodeModel(INITIAL_MODEL).hash(), "", List.of("absent"));

        assertThatThrownBy(() -> group.awaitResult(
                        submitRequest(getFollower(), "alice", new Request.ProposeModel(null, reference, "test"))))
                .hasMessageContaining("the archive lacks chunk absent");
    }

    @Test
    void movesTheModelOfLevel4AfterTheUpgrade() {
        startGroup(4);
        waitForReference();

        assertThat(appendedEntries.stream().takeWhile(entry -> !(entry.content() instanceof EntryContent.Upgrade)))
                .noneMatch(entry -> entry.content() instanceof EntryContent.ModelChunk);
        assertThat(createSnapshot().length).isLessThan(CHUNK_LENGTH / 4);
    }

    private static ModelDefinition createModel(int seed) {
        return GridModel.compile(createLargeNetwork(seed).buildDefinition()).getDefinition();
    }

    /** Random ids keep the model from compressing into one chunk. */
    static TestNetworkBuilder createLargeNetwork(int seed) {
        Random random = new Random(seed);
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "bus").addBreaker("Q0", "bus", "bay", Position.OPEN);
        for (int index = 0; index < 2_000; index++) {
            builder.addBreaker(
                    new BigInteger(320, random).toString(36),
                    "bus",
                    new BigInteger(320, random).toString(36),
                    Position.OPEN);
        }
        return builder;
    }

    private static EncodedModel createReference(ModelDefinition definition) {
        EncodedModel model = ModelCodec.encodeModel(definition);
        return new EncodedModel(
                model.hash(),
                "",
                ModelStore.splitModel(model).stream()
                        .map(EntryContent.ModelChunk::computeHash)
                        .toList());
    }

    private void startGroup(int formatLevel) {
        group = new SimulatedReplicaGroup(world, 3, INITIAL_MODEL, RuleModes.DEFAULTS, formatLevel);
        group.addObserver(new LogObserver() {
            @Override
            public void onAppend(String replicaId, LogEntry entry) {
                appendedEntries.add(entry);
            }
        });
        group.waitUntil("ready replicas", group::areAllReady);
    }

    private void waitForReference() {
        group.waitUntil(
                "an archived model",
                () -> appendedEntries.stream()
                        .anyMatch(entry -> entry.content() instanceof EntryContent.ModelArchived));
        world.runFor(MILLISECONDS.toNanos(100));
    }

    private long countChunks() {
        return appendedEntries.stream()
                .filter(entry -> entry.content() instanceof EntryContent.ModelChunk)
                .count();
    }

    private SimulatedReplica getFollower() {
        return group.getFollowers().getFirst();
    }

    private byte[] createSnapshot() {
        return BinaryCodec.encode(queryState(getFollower(), InterlockState::createSnapshot));
    }

    private CompletableFuture<AdminChange> proposeModel(SimulatedReplica replica) {
        return submitRequest(
                        replica, "alice", new Request.ProposeModel("key", ModelCodec.encodeModel(NEXT_MODEL), "test"))
                .thenApply(AdminChange.class::cast);
    }

    private void approveChange(AdminChange change) {
        group.awaitResult(submitRequest(group.getLeader(), "bob", new Request.ApproveChange(null, change.id(), null)));
    }

    private static CompletableFuture<Resource> submitRequest(SimulatedReplica replica, String user, Request request) {
        return replica.getService().submitRequest(new Submission(user, request));
    }

    private <T> T queryState(SimulatedReplica replica, Function<InterlockState, T> query) {
        return group.awaitResult(replica.getService().queryVersion(SYSTEM_USER, QueryClass.INTERACTIVE, query));
    }

    private void assertModelOnAllReplicas(ModelDefinition expected) {
        for (SimulatedReplica replica : group.getReplicas()) {
            assertThat(queryState(replica, InterlockState::getModel).getDefinition())
                    .isEqualTo(expected);
            assertThat(queryState(replica, InterlockState::getEncodedModel)).isEqualTo(createReference(expected));
        }
    }
}
