package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Administration;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Role;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.deployment.CertificateIssuer;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual's procedures on a cluster that has changed since its creation. */
@ExtendWith(ClusterLogReporter.class)
class MaintenanceProceduresTest {
    private final TestNetworkBuilder network =
            new TestNetworkBuilder().addSource("G", "bus").addBreaker("Q0", "bus", "bay", Position.OPEN);

    @Test
    void renewalKeepsHostsAndOtherAuthorities(@TempDir Path directory) throws IOException {
        Identity identity = new Identity(Identity.Role.REPLICA, "r1");
        Path tls = directory.resolve("r1/tls");
        CertificateIssuer.create(directory.resolve("authority"))
                .writeTlsFiles(tls, List.of(identity), List.of("r1.example", "127.0.0.1"));
        CertificateIssuer.create(directory.resolve("utility"));
        String bundle = (Files.readString(directory.resolve("utility/ca.pem"))
                        + Files.readString(tls.resolve("ca.pem")))
                .replace("\n", "\r\n");
        Files.writeString(tls.resolve("ca.pem"), bundle);

        for (Path output : List.of(tls, directory.resolve("new"))) {
            Cli.runSuccessfully(
                    "certificate", "replica", "r1", "--authority", directory.resolve("authority"), "--output", output);
            assertThat(CertificateIssuer.findHosts(identity, List.of(output)))
                    .containsExactly("r1.example", "127.0.0.1");
        }
        assertThat(Files.readString(tls.resolve("ca.pem"))).isEqualTo(bundle);
    }

    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void resumesWithAnAddedStationAndADisabledUser(@TempDir Path directory) {
        ModelDefinition original = network.buildDefinition();
        try (TestCluster cluster = TestCluster.start(directory, original)) {
            Administration first = cluster.openSession("admin1").getAdministration();
            Administration second = cluster.openSession("admin2").getAdministration();
            byte[] extended = Json.write(network.selectStation("B")
                    .addBreaker("B.Q0", "B.1", "B.2", Position.OPEN)
                    .buildDefinition());
            second.approveChange(
                            first.proposeModel(extended, "new station").join().id(), null)
                    .join();
            User disabled = new User("supervisor1", List.of(Role.SUPERVISOR), true, List.of(), true);
            second.approveChange(
                            first.proposeChange(new AdminAction.UpdateUser(disabled, null), "unused")
                                    .join()
                                    .id(),
                            null)
                    .join();
            second.issueOwnToken("replacement", "secret").join();
            Token initial = first.listTokens().join().stream()
                    .filter(token -> token.user().equals("admin2"))
                    .findFirst()
                    .orElseThrow();
            first.revokeToken(initial.id()).join();
        }

        try (TestCluster resumed = TestCluster.start(directory, original)) {
            assertThat(resumed.openSession("operator1").listLinks().join())
                    .map(StationLink::status)
                    .containsExactly(StationLink.Status.FRESH, StationLink.Status.NEVER_REPORTED);
        }
    }
}
