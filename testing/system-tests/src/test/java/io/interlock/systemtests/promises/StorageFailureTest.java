package io.interlock.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;
import org.junit.jupiter.api.Test;
import static org.awaitility.Awaitility.await;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.extension.ExtendWith;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.client.ServiceStatus;
import io.interlock.systemtests.harness.Cli;
import io.interlock.core.api.Decision;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.deployment.ClusterRecovery;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ReplicaConfiguration;

/** Forced recovery and damaged stores, on real processes. */
@ExtendWith(ClusterLogReporter.class)
class StorageFailureTest {
    @TempDir
    Path directory;

    @Test
    void showsTheEndOfTheLogOfASurvivorThatHasAppliedOnlyItsSnapshot() {
        try (TestCluster cluster = startCluster()) {
            ServiceStatus before = cluster.openSession("operator1", "r1").getStatus().join();
            cluster.waitForReplication();
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());

            String output = Cli.runSuccessfully("recover", "--config", directory.resolve("r1/replica.json"), "--dry-run");
            cluster.getProcess("r1").restart();
            ServiceStatus after = await().atMost(Duration.ofMinutes(1)).ignoreExceptions()
                    .until(() -> cluster.openSession("operator1", "r1").getStatus().join(), status -> status.lastLogIndex() > 0);

            assertThat(after.lastLogIndex()).isGreaterThanOrEqualTo(before.lastLogIndex()).isGreaterThan(1);
            assertThat(output).contains("term " + after.lastLogTerm() + ", index " + after.lastLogIndex() + ".");
            assertThat(after.role()).isEqualTo("SUSPECT");
        }
    }

    @Test
    void refusesForcedRecoveryUntilTheSurvivorHasACompleteArchive() throws IOException {
        try (TestCluster cluster = startCluster()) {
            Decision decision = cluster.openSession("operator1").requestPermit("F.spare1", Action.CLOSE).join();
            cluster.waitForReplication();
            Path backupFile = directory.resolve("backup");
            Cli.runSuccessfully("backup", "--cluster", directory.resolve("cluster.json"), "--user", "admin1", "--output", backupFile);
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).kill());
            cluster.getReplicaIds().forEach(id -> FileAccess.deleteRecursively(directory.resolve(id + "/data")));
            // After a restore, only the archive holds the decision.
            ClusterRecovery.restoreBackup(backupFile, cluster.getReplicaIds().stream()
                    .map(id -> Json.read(directory.resolve(id + "/replica.json"), ReplicaConfiguration.class)).toList());
            FileAccess.deleteRecursively(directory.resolve("r1/data/archive"));
            Object[] arguments = {"recover", "--config", directory.resolve("r1/replica.json"), "--accept-data-loss"};

            Cli.Result refusal = Cli.runCommand(arguments);
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.output()).contains("is intact up to network version 0", "corrupt-archive-peer");

            Files.move(directory.resolve("r2/data/archive"), directory.resolve("r1/data/corrupt-archive-peer"));
            Cli.runSuccessfully(arguments);
            cluster.getProcess("r1").restart();
            cluster.getLocalCluster().waitUntilReady("r1");
            assertThat(cluster.openSession("operator1", "r1").getDecision(decision.decisionId()).join().permitId()).isEqualTo(decision.permitId());
        }
    }

    private TestCluster startCluster() {
        return TestCluster.start(directory, PromiseGrid.buildModel(), options -> options.withManualField(true).withReplicas(3));
    }
}
