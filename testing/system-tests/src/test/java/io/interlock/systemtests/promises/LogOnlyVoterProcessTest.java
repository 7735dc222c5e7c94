package io.interlock.systemtests.promises;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.ClusterFile;
import io.interlock.client.ServiceStatus;
import io.interlock.core.api.Decision;
import io.interlock.core.model.Action;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.RawHttp;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** One replica in each of two centers, and a log-only voter, on real processes. */
@ExtendWith(ClusterLogReporter.class)
class LogOnlyVoterProcessTest {
    @TempDir
    Path directory;

    @Test
    void keepsADecisionThatOnlyTheLostCenterAndTheVoterHad() {
        try (TestCluster cluster =
                TestCluster.start(directory, PromiseGrid.buildModel(), options -> options.withLogOnlyVoter(true))) {
            ClusterFile file = cluster.getClusterFile();
            assertThat(cluster.getReplicaIds()).containsExactly("r1", "r2");
            assertThat(Cli.runSuccessfully("status", "--cluster", directory.resolve(ClusterFile.FILE_NAME)))
                    .containsPattern("r3 .* LOG_ONLY +true");
            assertThat(RawHttp.sendRequest("GET", file.logOnlyVoter().url() + "/v1/status", "none", "")
                            .getText("/detail"))
                    .contains("log-only voter");

            cluster.getProcess("r2").kill();
            Decision decision = cluster.openSession("operator1")
                    .requestPermit("F.feeder1", Action.OPEN)
                    .join();
            cluster.getProcess("r1").kill();
            Path configuration = directory.resolve("r2/replica.json");
            Cli.Result refusal = Cli.runCommand("recover", "--config", configuration, "--accept-data-loss");
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.output()).contains("the log-only voter r3 has a later log");

            cluster.getProcess("r3").kill();
            assertThat(Cli.runSuccessfully(
                            "recover",
                            "--config",
                            configuration,
                            "--accept-data-loss",
                            "--voter-data",
                            directory.resolve("r3/data")))
                    .contains("The log-only voter adds 1 MB");
            cluster.getProcess("r2").restart();
            waitUntil(() -> cluster.openSession("operator1", "r2").getStatus().join(), ServiceStatus::ready);

            assertThat(cluster.openSession("operator1")
                            .getDecision(decision.decisionId())
                            .join()
                            .markReplayed())
                    .isEqualTo(decision.markReplayed());
        }
    }
}
