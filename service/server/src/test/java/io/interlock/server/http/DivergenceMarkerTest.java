package io.interlock.server.http;

import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.transport.TestPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.server.process.ClusterBootstrap;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import io.interlock.transport.Identity;
import io.interlock.transport.TestCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two replicas of one incarnation that each lead as the only voter, as after the rollback of a disk. */
class DivergenceMarkerTest {
    @TempDir
    Path directory;

    @Test
    void refusesToStartAgainAfterMeetingAConflictingLeader() throws IOException {
        TestCertificates certificates = new TestCertificates(directory);
        ReplicaConfiguration first = createConfiguration("r1", certificates);
        ReplicaConfiguration second = createConfiguration("r2", certificates);
        ClusterBootstrap.initialize(
                List.of(first, second),
                TestReplica.createModel().buildDefinition(),
                RuleModes.DEFAULTS,
                List.of(
                        TestReplica.createAccount("admin1", Role.ADMINISTRATOR),
                        TestReplica.createAccount("admin2", Role.ADMINISTRATOR)));
        ReplicaConfiguration diverged;
        try (ReplicaProcess firstProcess = ReplicaProcess.start(first);
                ReplicaProcess secondProcess = ReplicaProcess.start(second);
                HttpClient client = HttpClient.newHttpClient()) {
            diverged = waitUntil(
                            () -> {
                                requestMembership(client, first, second);
                                return Stream.of(first, second)
                                        .filter(replica -> Files.exists(getMarker(replica)))
                                        .findFirst();
                            },
                            Optional::isPresent)
                    .orElseThrow();
            assertThat((diverged.equals(first) ? firstProcess : secondProcess).awaitFatalError())
                    .contains("this disk was rolled back");
            client.shutdownNow();
        }

        assertThat(getMarker(diverged)).content().contains("this disk was rolled back");
        assertThatThrownBy(() -> ReplicaProcess.start(diverged))
                .hasMessageContaining("the log has diverged")
                .hasMessageContaining(getMarker(diverged).toString());
    }

    /** Makes {@code leader} dial {@code member}. It may stop before it replies. */
    private static void requestMembership(HttpClient client, ReplicaConfiguration leader, ReplicaConfiguration member) {
        URI uri = URI.create("http://" + leader.http().address() + "/v1/cluster/members/" + member.id());
        String body = "{\"address\":\"" + member.peers().get(member.id()) + "\"}";
        HttpRequest request = HttpRequest.newBuilder(uri)
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(3))
                .header("Authorization", "Bearer admin1")
                .PUT(HttpRequest.BodyPublishers.ofString(body))
                .build();
        client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .exceptionally(failure -> null)
                .join();
    }

    private static Path getMarker(ReplicaConfiguration replica) {
        return replica.dataDirectory().resolve("DIVERGED");
    }

    private ReplicaConfiguration createConfiguration(String id, TestCertificates certificates) throws IOException {
        certificates.writeFiles(new Identity(Identity.Role.REPLICA, id), "127.0.0.1");
        return ReplicaConfiguration.of(
                id,
                directory.resolve(id),
                directory,
                Map.of(id, "127.0.0.1:" + findFreePort()),
                "127.0.0.1:0",
                new HttpSettings("127.0.0.1:" + findFreePort(), null, null, List.of(), null));
    }
}
