package io.interlock.systemtests.promises;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.client.ServiceStatus;
import io.interlock.core.api.Decision;
import io.interlock.core.model.Action;
import io.interlock.deployment.ClusterRecovery;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.transport.TestPorts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Forced recovery and damaged stores, on real processes. */
@ExtendWith(ClusterLogReporter.class)
class StorageFailureTest {
    @TempDir
    Path directory;

    @Test
    void showsTheEndOfTheLogOfASurvivorThatHasAppliedOnlyItsSnapshot() {
        try (TestCluster cluster = startCluster()) {
            ServiceStatus before =
                    cluster.openSession("operator1", "r1").getStatus().join();
            cluster.waitForReplication();
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());

            String output =
                    Cli.runSuccessfully("recover", "--config", directory.resolve("r1/replica.json"), "--dry-run");
            cluster.getProcess("r1").restart();
            ServiceStatus after = waitUntil(
                    () -> cluster.openSession("operator1", "r1")
                            .getStatus()
                            .exceptionally(error -> null)
                            .join(),
                    status -> status != null && status.lastLogIndex() > 0);

            assertThat(after.lastLogIndex())
                    .isGreaterThanOrEqualTo(before.lastLogIndex())
                    .isGreaterThan(1);
            assertThat(output).contains("term " + after.lastLogTerm() + ", index " + after.lastLogIndex() + ".");
            assertThat(after.role()).isEqualTo("SUSPECT");
        }
    }

    @Test
    void refusesForcedRecoveryWhileAReachableReplicaHasALeaderOrALaterLog() {
        try (TestCluster cluster = startCluster()) {
            cluster.getProcess("r1").kill();
            cluster.openSession("operator1")
                    .requestPermit("F.spare1", Action.CLOSE)
                    .join();
            Object[] arguments = {"recover", "--config", directory.resolve("r1/replica.json"), "--accept-data-loss"};

            Cli.Result besideLeader = Cli.runCommand(arguments);
            cluster.getProcess("r3").kill();
            waitUntil(() ->
                    cluster.openSession("operator1", "r2").getStatus().join().leaderId() == null);
            Cli.Result besideSurvivor = Cli.runCommand(arguments);

            assertThat(List.of(besideLeader.exitCode(), besideSurvivor.exitCode()))
                    .containsOnly(2);
            assertThat(besideLeader.output()).contains("has a leader");
            assertThat(besideSurvivor.output()).contains("r2 has a later log than r1", "r3 was not compared");
            assertThat(cluster.getProcess("r2").isAlive()).isTrue();
        }
    }

    @Test
    void endsAnOutageWithAHostThatIsDeclaredAsTheReplacement() {
        try (TestCluster cluster = startCluster()) {
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());
            Path file = directory.resolve("r3/replica.json");
            assertThat(Cli.runCommand("recover", "--config", file, "--replace-host")
                            .output())
                    .contains("holds a log");
            FileAccess.deleteRecursively(directory.resolve("r3/data"));
            ObjectNode configuration = Json.read(file, ObjectNode.class);
            configuration.withObjectProperty("peers").put("r3", "127.0.0.1:" + TestPorts.findFreePort());
            Json.write(file, configuration);

            Cli.runSuccessfully("recover", "--config", file, "--replace-host");
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).restart());

            cluster.getLocalCluster().waitUntilReady("r3");
            assertThat(directory.resolve("r3/data/REPLACE_HOST")).doesNotExist();
        }
    }

    @Test
    void refusesForcedRecoveryUntilTheSurvivorHasACompleteArchive() throws IOException {
        try (TestCluster cluster = startCluster()) {
            Decision decision = cluster.openSession("operator1")
                    .requestPermit("F.spare1", Action.CLOSE)
                    .join();
            cluster.waitForReplication();
            Path backupFile = directory.resolve("backup");
            Cli.runSuccessfully(
                    "backup",
                    "--cluster",
                    directory.resolve("cluster.json"),
                    "--user",
                    "admin1",
                    "--output",
                    backupFile);
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());
            cluster.getReplicaIds().forEach(id -> FileAccess.deleteRecursively(directory.resolve(id + "/data")));
            // The file of a replica does not name those that were added later.
            ObjectNode oldest = (ObjectNode) Json.read(directory.resolve("r2/replica.json"), JsonNode.class);
            ((ObjectNode) oldest.get("peers")).remove("r3");
            Files.write(directory.resolve("r2/replica.json"), Json.write(oldest));
            // A mount point exists, and is not empty.
            Files.createDirectories(directory.resolve("r3/data/lost+found"));
            // After a restore, only the archive holds the decision.
            ClusterRecovery.restoreBackup(
                    backupFile,
                    cluster.getReplicaIds().stream()
                            .map(id -> Json.read(directory.resolve(id + "/replica.json"), ReplicaConfiguration.class))
                            .toList());
            assertThat(Cli.runSuccessfully("audit", "verify", "--data", directory.resolve("r3/data")))
                    .contains("1 archived", "Mismatches: 0");
            FileAccess.deleteRecursively(directory.resolve("r1/data/archive"));
            Object[] arguments = {"recover", "--config", directory.resolve("r1/replica.json"), "--accept-data-loss"};

            Cli.Result refusal = Cli.runCommand(arguments);
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.output()).contains("is intact up to network version 0", "corrupt-archive-peer");

            Files.move(directory.resolve("r2/data/archive"), directory.resolve("r1/data/corrupt-archive-peer"));
            Cli.runSuccessfully(arguments);
            Stream.of("r2/data", "r3/data").map(directory::resolve).forEach(FileAccess::deleteRecursively);
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).restart());
            cluster.getLocalCluster().waitUntilReady("r1");
            assertThat(cluster.openSession("operator1", "r1")
                            .getDecision(decision.decisionId())
                            .join()
                            .permitId())
                    .isEqualTo(decision.permitId());
        }
    }

    @Test
    void stopsAReplicaThatReadsACorruptArchiveAndRebuildsItAtTheNextStart() throws IOException {
        try (TestCluster cluster = startCluster()) {
            Decision decision = cluster.openSession("operator1")
                    .requestPermit("F.spare1", Action.CLOSE)
                    .join();
            // These fill blocks that no lookup puts into the cache.
            for (int index = 0; index < 200; index++) {
                cluster.openSession("operator1")
                        .requestPermit("F.spare1", Action.CLOSE)
                        .join();
            }
            // The snapshot of a backup syncs the archive, and the restart moves its rows to a table file.
            assertThat(tryBackup(cluster)).isTrue();
            cluster.getProcess("r1").kill();
            cluster.getProcess("r1").restart();
            cluster.getLocalCluster().waitUntilReady("r1");

            try (var files = Files.newDirectoryStream(directory.resolve("r1/data/archive"), "*.sst")) {
                for (Path file : files) {
                    Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
                }
            }
            assertThat(tryBackup(cluster)).isFalse();

            waitUntil(() -> !cluster.getProcess("r1").isAlive());
            cluster.getProcess("r1").restart();
            cluster.getLocalCluster().waitUntilReady("r1");
            assertThat(cluster.openSession("operator1", "r1")
                            .getDecision(decision.decisionId())
                            .join()
                            .permitId())
                    .isEqualTo(decision.permitId());
        }
    }

    private static boolean tryBackup(TestCluster cluster) {
        return cluster.openSession("admin1", "r1")
                .getAdministration()
                .downloadBackup(OutputStream.nullOutputStream())
                .handle((ignored, error) -> error == null)
                .join();
    }

    private TestCluster startCluster() {
        return TestCluster.start(
                directory,
                PromiseGrid.buildModel(),
                options -> options.withManualField(true).withReplicas(3));
    }
}
