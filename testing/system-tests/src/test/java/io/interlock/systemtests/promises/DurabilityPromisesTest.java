package io.interlock.systemtests.promises;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.systemtests.promises.Commands.assertRefused;
import static io.interlock.systemtests.promises.Commands.obtainPermit;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.LastKnownState;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.http.JournalRecord;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.RawHttp;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The guarantees on logged decisions through crashes, loss of quorum and restore, on real processes. */
@ExtendWith(ClusterLogReporter.class)
class DurabilityPromisesTest {
    @TempDir
    Path directory;

    @Test
    void keepsDecisionsWhenTwoOfFiveLeadersCrash() {
        try (TestCluster cluster = startCluster(5)) {
            Session operator = cluster.openSession("operator1");
            List<Decision> decisions = new ArrayList<>();
            String permitId = obtainPermit(operator, "F.spare1", CLOSE);
            decisions.add(operator.dispatchPermit(permitId).join());
            for (int crash = 0; crash < 2; crash++) {
                String leaderId = cluster.findLeader();
                decisions.add(operator.requestPermit("F.feeder1", OPEN).join());
                cluster.getProcess(leaderId).kill();
            }
            decisions.forEach(decision -> assertLogged(operator, decision));
            assertRefused(operator.dispatchPermit(permitId).join(), ReasonCode.PERMIT_USED);
        }
    }

    @Test
    void answersUnavailableWithoutQuorumAndSettlesTheRetry() {
        try (TestCluster cluster = startCluster(3)) {
            String leaderId = cluster.findLeader();
            List<String> followerIds = cluster.getReplicaIds().stream()
                    .filter(id -> !id.equals(leaderId))
                    .toList();
            Supplier<RawHttp.Response> request = () -> RawHttp.sendRequest(
                    "POST",
                    cluster.getUrl(leaderId) + "/v1/commands",
                    cluster.getClusterFile().getToken("operator1"),
                    "{'requestId': 'a', 'device': 'B.Q0', 'action': 'OPEN'}");

            followerIds.forEach(id -> cluster.sendSignal(id, "STOP"));
            assertThat(request.get().status()).isEqualTo(503);
            followerIds.forEach(id -> cluster.sendSignal(id, "CONT"));

            assertThat(waitUntil(request, response -> response.status() != 503).getText("/outcome"))
                    .isEqualTo("PERMITTED");
        }
    }

    @Test
    void showsTheLastCommittedStateWithoutQuorumAndAfterARestart() {
        try (TestCluster cluster = startCluster(3)) {
            Session operator = cluster.openSession("operator1", "r1");
            Cli.runSuccessfully(
                    "tags", "add", "DO_NOT_OPERATE", "--device", "F.spare2", "--note", "crew", "--cluster", directory);
            String permitId = obtainPermit(operator, "F.spare1", CLOSE);
            long version = operator.getStatus().join().networkVersion();
            // The commit index is stored every ten leader timeouts, which are 5 s on a small machine.
            long logTimeMs = operator.getStatus().join().logTimeMs();
            waitUntil(() -> operator.getStatus().join(), status -> status.logTimeMs() > logTimeMs + 6_000);
            List.of("r2", "r3").forEach(id -> cluster.getProcess(id).kill());

            LastKnownState state =
                    waitUntil(() -> operator.getLastKnownState("F").join(), reply -> !reply.hasQuorum());

            assertThat(state.networkVersion()).isGreaterThanOrEqualTo(version);
            assertThat(state.ageMs()).isGreaterThan(1_000);
            assertThat(state.permits()).map(Permit::id).containsExactly(permitId);
            assertThat(state.switches())
                    .isNotEmpty()
                    .allMatch(position -> position.reading() == Reading.STALE
                            && position.lastKnown().ageMs() >= state.ageMs());
            assertThat(operator.getLastKnownState("T").join().tags()).isEmpty();
            for (String path : List.of("/v1/tags", "/v1/permits", "/v1/stations/F/coloring")) {
                assertThat(RawHttp.sendRequest(
                                        "GET",
                                        cluster.getUrl("r1") + path,
                                        cluster.getClusterFile().getToken("operator1"),
                                        "")
                                .status())
                        .isEqualTo(503);
            }

            cluster.getProcess("r1").restart();
            waitUntil(() -> operator.getLastKnownState(null).join(), reply -> reply.networkVersion() >= version);

            assertThat(Cli.runSuccessfully("last-known", "F", "--cluster", directory, "--timeout-ms", 3_000))
                    .contains("on r1, of unknown age", "crew", permitId)
                    .containsPattern("F.feeder1 +unknown +CLOSED, of unknown age");
        }
    }

    @Test
    void restoreDoesNotReviveUsedPermitOrForgetItsCommand() throws IOException {
        Path backupFile = directory.resolve("backup");
        Decision issued;
        try (TestCluster cluster = startCluster(3);
                OutputStream output = Files.newOutputStream(backupFile)) {
            issued = cluster.openSession("operator1")
                    .requestPermit("T.tie1", CLOSE)
                    .join();
            cluster.openSession("operator1")
                    .getOrders()
                    .createOrder("pending", List.of(new ScheduleStep("F.spare2", CLOSE, false, null)), false, List.of())
                    .join();
            cluster.openSession("admin1")
                    .getAdministration()
                    .downloadBackup(output)
                    .join();
            output.flush();
            assertThat(cluster.openSession("operator1")
                            .dispatchPermit(issued.permitId())
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.DISPATCHED);
            // The station has the command once a later change of that station has arrived.
            cluster.updateField("/devices/T.tie2", "{'position': 'BAD_QUALITY'}");
            waitUntil(
                    () -> cluster.openSession("operator2")
                            .requestPermit("T.tie2", CLOSE)
                            .join(),
                    decision -> decision.reasons().getFirst().code() == ReasonCode.POSITION_UNKNOWN);
            cluster.updateField("/devices/T.tie2", "{'position': 'OPEN'}");

            List<Object> arguments = new ArrayList<>(List.of("restore", "--backup", backupFile));
            cluster.getReplicaIds().forEach(id -> {
                cluster.getProcess(id).kill();
                arguments.add(directory.resolve(id + "/replica.json"));
            });
            assertThat(Cli.runCommand(arguments.toArray()).output())
                    .contains("data is not empty; move its content away first");
            cluster.getReplicaIds().forEach(id -> FileAccess.deleteRecursively(directory.resolve(id + "/data")));
            Cli.runSuccessfully(arguments.toArray());
            restartReplicas(cluster);

            Session operator = cluster.openSession("operator1");
            assertLogged(operator, issued);
            assertThat(operator.dispatchPermit(issued.permitId()).join().outcome())
                    .isEqualTo(Outcome.REFUSED);
            assertRefused(operator.requestPermit("T.tie2", CLOSE).join(), ReasonCode.UNSYNCHRONIZED_PARALLEL);
            obtainPermit(operator, "F.spare1", CLOSE);
            assertThat(operator.getRecords().searchJournal(Map.of("user", "The Restore")))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .satisfies(page -> assertThat(page.records())
                            .map(JournalRecord::devices)
                            .containsExactly(List.of("F.spare2")));
        }
        assertThat(Cli.runSuccessfully("audit", "verify", "--data", directory.resolve("r1/data")))
                .contains("Restore at network version", "Mismatches: 0");
    }

    @Test
    void continuesFromOneSurvivorAfterForcedRecovery() {
        try (TestCluster cluster = startCluster(3)) {
            Decision issued = cluster.openSession("operator1")
                    .requestPermit("F.spare1", CLOSE)
                    .join();
            // The reported leader may have been deposed before it received the decision.
            cluster.waitForReplication();
            String survivorId = cluster.findLeader();
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());
            cluster.getReplicaIds().stream()
                    .filter(id -> !id.equals(survivorId))
                    .forEach(id -> FileAccess.deleteRecursively(directory.resolve(id + "/data")));

            Cli.runSuccessfully(
                    "recover", "--config", directory.resolve(survivorId + "/replica.json"), "--accept-data-loss");
            restartReplicas(cluster);
            cluster.getProcess(survivorId).kill();

            Session operator = cluster.openSession("operator1");
            assertLogged(operator, issued);
            assertThat(operator.dispatchPermit(issued.permitId()).join().outcome())
                    .isEqualTo(Outcome.REFUSED);
        }
    }

    private static void restartReplicas(TestCluster cluster) {
        cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).restart());
        cluster.getReplicaIds().forEach(cluster.getLocalCluster()::waitUntilReady);
    }

    private TestCluster startCluster(int replicaCount) {
        return TestCluster.start(
                directory,
                PromiseGrid.buildModel(),
                options -> options.withManualField(true).withReplicas(replicaCount));
    }

    /** The client may have received {@code decision} through a retry, so only its replayed flag may differ. */
    private static void assertLogged(Session session, Decision decision) {
        assertThat(session.getDecision(decision.decisionId()).join().markReplayed())
                .isEqualTo(decision.markReplayed());
    }
}
