package io.interlock.replication;

import static io.interlock.replication.SimulatedLogCluster.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.storage.StoredState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failures during a membership change. {@link CommitHistory} fails any test in which a committed entry is lost. */
class MembershipFailureTest {
    /** The last replica is added, removed or replaced. The leader is r1. */
    enum Change {
        REPLACE_IN_3(3, 3),
        REPLACE_IN_5(5, 5),
        GROW_TO_3(2, 3),
        GROW_TO_4(3, 4),
        GROW_TO_5(4, 5),
        SHRINK_TO_4(5, 4),
        SHRINK_TO_3(4, 3);

        final int oldSize;
        final int newSize;

        Change(int oldSize, int newSize) {
            this.oldSize = oldSize;
            this.newSize = newSize;
        }

        String getSubjectId() {
            return "r" + Math.max(oldSize, newSize);
        }

        boolean isResult(Membership membership) {
            return membership.voters().size() == newSize
                    && membership.learners().isEmpty()
                    && !(oldSize == newSize
                            && membership.contains(new MemberId(getSubjectId(), MemberId.INITIAL_DISK_ID)));
        }
    }

    private SimulatedLogCluster cluster;

    /** A step is a configuration that reaches one disk. After each step, each largest minority of consecutive ids fails. */
    @ParameterizedTest
    @EnumSource
    void commitsWithALiveMajorityOfTheNewMembersAfterAFailureAtAnyStep(Change change) {
        int failureCount = (change.newSize - 1) / 2;
        for (int stepCount = 1; runSteps(change, stepCount); stepCount++) {
            for (int first = 0; first < change.newSize; first++) {
                runSteps(change, stepCount);
                checkFailure(
                        change,
                        IntStream.range(first, first + failureCount)
                                .mapToObj(index -> "r" + (index % change.newSize + 1))
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void resumesAfterAPowerCutAtAnyStep(Change change) {
        for (int stepCount = 1; runSteps(change, stepCount); stepCount++) {
            cluster.crashAll();
            listNewMemberIds(change).forEach(cluster::startReplica);

            awaitCompletion(change);
        }
    }

    /** r1 and r3 commit the promotion and more without r2. Then r1 forgets all that, and r3 is down. */
    @Test
    void doesNotRecoverFromTwoFormerVotersWithoutTheirLearner() {
        startChange(Change.GROW_TO_3, 20);
        cluster.waitUntil(() -> !readMembership("r2").learners().isEmpty());
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.waitUntil(() -> cluster.replicas.get("r3").entryCount > 0);
        cluster.world.setRouteDelay((fromHost, toHost) -> toHost.equals("r2") ? 20 * MILLISECOND_NS : 0);
        cluster.waitUntil(() -> readMembership("r1").voters().size() == 3);
        failReplica("r2");
        int entryCount = cluster.history.getEntryCount();
        cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount + 20);
        assertThat(readMembership("r2").voters()).hasSize(2);

        cluster.crashAll();
        cluster.getDisk("r1").replaceFiles(oldImage);
        cluster.world.heal();
        List.of("r1", "r2").forEach(cluster::startReplica);
        cluster.assertNoProgress();

        cluster.startReplica("r3");
        awaitCompletion(Change.GROW_TO_3);
    }

    /** Only r1 stores the promotion. It is suspect after its restart, but the others cannot win without its vote. */
    @ParameterizedTest
    @EnumSource(names = {"REPLACE_IN_3", "GROW_TO_3"})
    void electsARestartedLeaderThatAloneHoldsThePromotion(Change change) {
        startChange(change, 20);
        cluster.waitUntil(() -> !readMembership("r2").learners().isEmpty());
        cluster.world.setRouteDelay((fromHost, toHost) -> fromHost.equals("r1") ? 20 * MILLISECOND_NS : 0);
        cluster.waitUntil(() -> change.isResult(readMembership("r1")));
        cluster.isolateReplica("r1");
        cluster.runForMs(3_000); // The idle connections close, which drops the promotion in flight.
        failReplica("r1");
        assertThat(readMembership("r1")).matches(change::isResult);
        assertThat(List.of("r2", "r3")).map(this::readMembership).noneMatch(change::isResult);

        cluster.world.heal();
        cluster.startReplica("r1");
        awaitCompletion(change);
    }

    /** The learner cannot lead, so it must not refuse its vote for the sake of entries that only it has stored. */
    @Test
    void recoversTwoVotersWhoseLearnerHasTheLongestLog() {
        startChangeWithSlowLearner(Change.GROW_TO_3);
        cluster.isolateReplica("r2");
        cluster.getDisk("r1").setMaxLatencyNs(60_000 * MILLISECOND_NS);
        cluster.runForMs(30);
        cluster.crashAll();
        assertThat(readStoredState("r3").getEntries().getLast().index())
                .isGreaterThan(readStoredState("r1").getEntries().getLast().index());

        cluster.world.heal();
        cluster.getDisk("r1").setMaxLatencyNs(MILLISECOND_NS);
        cluster.installDurationNs = MILLISECOND_NS;
        List.of("r1", "r2", "r3").forEach(cluster::startReplica);

        awaitCompletion(Change.GROW_TO_3);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLACE_IN_3", "GROW_TO_4"})
    void reportsAnIncompleteChangeOnEveryReplicaAndKeepsServing(Change change) {
        startChangeWithSlowLearner(change);

        assertThat(cluster.listLiveReplicas()).noneMatch(SimulatedLogMember::isClean);
        assertThat(List.of("r1", "r2")).allSatisfy(id -> {
            ReplicationStatus status = cluster.replicas.get(id).log.getStatus();
            assertThat(status.isReady()).isTrue();
            assertThat(status.detail()).contains("membership change", change.getSubjectId());
        });
        awaitCompletion(change);
    }

    private void checkFailure(Change change, List<String> failedIds) {
        failedIds.forEach(this::failReplica);
        cluster.runForMs(20);
        List<String> liveIds = new ArrayList<>(listNewMemberIds(change));
        liveIds.removeAll(failedIds);
        long oldVoterCount =
                liveIds.stream().filter(id -> !id.equals(change.getSubjectId())).count();
        boolean hasResult = liveIds.stream().map(this::readMembership).anyMatch(change::isResult);
        int entryCount = cluster.history.getEntryCount();

        if (hasResult || oldVoterCount > change.oldSize / 2) {
            cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount + 10);
        } else {
            // Without any change, these failures would have stopped the cluster too.
            cluster.runForMs(200);
            assertThat(cluster.listLiveReplicas()).noneMatch(SimulatedLogMember::isClean);
        }

        cluster.world.heal();
        failedIds.forEach(cluster::startReplica);
        awaitCompletion(change);
    }

    /** Starts {@code change} in a new cluster, and returns false if it has fewer than {@code stepCount} steps. */
    private boolean runSteps(Change change, int stepCount) {
        startChange(change, 20);
        List<String> ids = listNewMemberIds(change);
        for (int step = 0; step < stepCount; step++) {
            List<Membership> previous = ids.stream().map(this::readMembership).toList();
            if (previous.stream().allMatch(change::isResult)) {
                return false;
            }
            for (int elapsedUs = 0;
                    previous.equals(ids.stream().map(this::readMembership).toList());
                    elapsedUs += 500) {
                assertThat(elapsedUs).isLessThan(SimulatedLogCluster.RECOVERY_TIMEOUT_MS * 1_000);
                cluster.world.runFor(500_000);
            }
        }
        return true;
    }

    /** Returns while the learner is installing a snapshot. */
    private void startChangeWithSlowLearner(Change change) {
        startChange(change, 2_000);
        cluster.installDurationNs = 2_000 * MILLISECOND_NS;
        cluster.runForMs(500);
    }

    private void startChange(Change change, int delayMs) {
        cluster = new SimulatedLogCluster(1, change.oldSize).startAll();
        cluster.runForMs(delayMs);
        SimulatedLogMember leader = cluster.getLeader();
        assertThat(leader.id).isEqualTo("r1");
        cluster.world.setLatency(50_000, 3 * MILLISECOND_NS);
        String id = change.getSubjectId();
        if (change.newSize <= change.oldSize) {
            cluster.crashReplica(id);
            cluster.getDisk(id).replaceFiles(Map.of());
        }
        if (change.newSize < change.oldSize) {
            cluster.awaitSuccess(leader.log.removeMember(id));
        } else if (change.newSize > change.oldSize) {
            cluster.awaitSuccess(leader.log.addMember(id, SimulatedLogCluster.formatAddress(id)));
        }
        if (change.newSize >= change.oldSize) {
            cluster.startReplica(id);
        }
    }

    /** Also drops the frames that {@code id} has in flight. */
    private void failReplica(String id) {
        cluster.isolateReplica(id);
        cluster.replicas.get(id).process.powerOff();
        cluster.getDisk(id).crash();
    }

    private void awaitCompletion(Change change) {
        cluster.awaitConvergence();
        cluster.waitUntil(() -> cluster.listLiveReplicas().stream().anyMatch(SimulatedLogMember::isClean));
        assertThat(listNewMemberIds(change).stream().map(this::readMembership).filter(change::isResult))
                .as("disks with the new membership once a replica is clean")
                .hasSizeGreaterThan(change.newSize / 2);
    }

    private static List<String> listNewMemberIds(Change change) {
        return IntStream.rangeClosed(1, change.newSize)
                .mapToObj(number -> "r" + number)
                .toList();
    }

    private Membership readMembership(String id) {
        StoredState stored = readStoredState(id);
        Membership membership = stored == null
                ? Membership.UNKNOWN
                : stored.getSnapshot().cluster().membership();
        for (Entry entry : stored == null ? List.<Entry>of() : stored.getEntries()) {
            membership = entry.operation() instanceof Membership next ? next : membership;
        }
        return membership;
    }

    private StoredState readStoredState(String id) {
        try {
            return StoredState.readFrom(cluster.getDisk(id));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
