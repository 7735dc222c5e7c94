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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data that each release stored. The replication module has the fixture of the log's own files. */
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

    @ParameterizedTest
    @CsvSource({
        "release-2.0.0, b7ad3bf70db7cd10c3a8977fc3ac528532f28cc11d184b5676bb905e84ada046",
        "release-3.0.0, f9d9b4fa8eb420f61746fec9d58161b061cce31b296f1dfd59166f05e273fc94",
        "release-3.1.0, 6494dc542e09b2d1581aed29e4b895c24ae6577d3ad926c958fea3b58db1ca91",
        "release-4.0.0, 77ee210a145fda10fc1276dc89d98e54f2ba33e9c607f8f037c1fda28dccd15b",
        "release-5.0.0, 369ee582d0992cda82dffef0dd61789cc718f720f8289fbb212d24ad28e894ba"
    })
    void derivesTheSameHashChain(String fixtureName, String expectedHash) {
        assertThat(Cli.runSuccessfully("audit", "verify", "--data", FIXTURE.resolveSibling(fixtureName)))
                .contains("Hash chain: intact", expectedHash, "7 archived", "0 outside", "Mismatches: 0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"format-1", "release-2.0.0", "release-3.0.0", "release-3.1.0", "release-4.0.0", "release-5.0.0"})
    void restoresBackupOnRunningField(String fixtureName, @TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(
                directory, ModelFiles.read(FIXTURE.resolve("model.json")), options -> options.withManualField(true))) {
            for (String id : cluster.getReplicaIds()) {
                cluster.getProcess(id).kill();
                FileAccess.deleteRecursively(directory.resolve(id + "/data"));
            }
            DeploymentDirectory files = cluster.getLocalCluster().getDirectory();
            ClusterRecovery.restoreBackup(
                    FIXTURE.resolveSibling(fixtureName).resolve("interlock.backup"),
                    files.readReplicaConfigurations(files.readDeployment()));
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
