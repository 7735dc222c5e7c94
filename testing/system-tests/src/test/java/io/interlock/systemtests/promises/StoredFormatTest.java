package io.interlock.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Tag;
import io.interlock.deployment.ClusterRecovery;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data that release 1.0.0 stored. The replication module has the fixture of the log's own files. */
@ExtendWith(ClusterLogReporter.class)
class StoredFormatTest {
    private static final Path FIXTURE = Path.of("src/test/fixtures/format-1");

    @Test
    void readsConfigurationFiles() {
        assertThat(Json.read(FIXTURE.resolve("replica.json"), ReplicaConfiguration.class)
                        .peers())
                .containsOnlyKeys("r1", "r2", "r3");
        assertThat(Json.read(FIXTURE.resolve("gateway.json"), GatewayConfiguration.class)
                        .replicas())
                .containsOnlyKeys("r1", "r2", "r3");
        assertThat(new DeploymentDirectory(FIXTURE).readDeployment().gateways()).hasSize(2);
    }

    @Test
    void replaysHistoryAgainstArchive() {
        assertThat(Cli.runSuccessfully("audit", "verify", "--data", FIXTURE))
                .contains(
                        "7 archived, 0 replayed, 0 outside",
                        "Not replayed under their own rules: 7 decisions, d-mymkluaa-71 to d-mymkluaa-87",
                        "Mismatches: 0");
    }

    @Test
    void restoresBackupOnRunningField(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(
                directory, ModelFiles.read(FIXTURE.resolve("model.json")), options -> options.withManualField(true))) {
            for (String id : cluster.getReplicaIds()) {
                cluster.getProcess(id).kill();
                FileAccess.deleteRecursively(directory.resolve(id + "/data"));
            }
            DeploymentDirectory files = cluster.getLocalCluster().getDirectory();
            ClusterRecovery.restoreBackup(
                    FIXTURE.resolve("interlock.backup"), files.readReplicaConfigurations(files.readDeployment()));
            cluster.getReplicaIds().forEach(id -> cluster.getProcess(id).restart());

            Session auditor = cluster.getClient().openSession(StoredFormatGenerator.TOKEN);
            assertThat(auditor.searchDecisions(Map.of()).join().decisions()).hasSize(7);
            assertThat(auditor.listTags().join())
                    .map(Tag::note)
                    .containsExactlyInAnyOrder("drive removed", "crew on the line", "tower 4");
            assertThat(auditor.listOutstandingPermits().join())
                    .map(Permit::device)
                    .containsExactly("T.tie1");
            assertThat(auditor.getModel().join().stations().get(1).name()).isEqualTo("Brookside");
            assertThat(auditor.getAdministration().getRuleModes().join().stations())
                    .containsOnlyKeys("A");
        }
    }
}
